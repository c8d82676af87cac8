# Bug 400: a search of the text missed documents that had the quoted phrase

**Fixed.** Three causes each hid a document, with no warning.

**How it showed.** Found by a tester of the clients, in a review made within the project, apart from the code. `"rational-basis"` missed an opinion that has `rational-` at a line's end and `basis` on the next, as did 5 more of 174 such
places in real opinions. `"right to counsel"` missed `counsel²`. And `"defendant’s motion"` missed a file with one byte that was not UTF-8. That breaks P84.

**The causes.** The indexer guessed whether a line's end had broken a word, and kept only its guess. A raised digit became part of its word. One stray byte had a whole file read as Latin-1.

**The fix.** The guess still gives the counts, and so the scores. But the stems and pairs of the other readings are indexed too: without footnote marks, which in a PDF are plain digits at a word's end, and with any two doubtful breaks in a row taken each way.
A file that is UTF-8 but for stray bytes is read so. What is typed is cut as before, so neither reader changes.

**Tests.** `a_phrase_is_found_whichever_way_the_ends_of_its_lines_and_its_footnote_marks_are_meant`, and three more cases in `text_is_read_in_the_usual_encodings_and_other_files_have_none`.
They were not run without the fix. The first case failed on the program from before it, and now finds every phrase.

**Cost.** A text with hyphens at its lines' ends is gone through five times where it was once, and each such hyphen adds up to two stems and three pairs. A search for `tenant` now also finds `lieu-` `tenant`.
The format of the index of the text is now 3, for this and for [bug 481](bug-481-sideways-text.md), so an indexer reads every document once more.
