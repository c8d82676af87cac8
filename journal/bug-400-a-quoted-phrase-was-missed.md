# Bug 400: a search of the text missed documents that had the quoted phrase

**Partly fixed.** Several causes each hid a document, with no warning. Two are left.

**How it showed.** Found by a tester of the clients, in a review made within the project, apart from the code. `"rational-basis"` missed an opinion that has `rational-` at a line's end and `basis` on the next, as did 5 more of 174 such
places in real opinions. `"right to counsel"` missed `counsel²`. And `"defendant’s motion"` missed a file with one byte that was not UTF-8. That breaks P84.

**The causes.** The indexer guessed whether a line's end had broken a word, and kept only its guess. A raised digit became part of its word. One stray byte had a whole file read as Latin-1.

**The fix.** The guess still gives the counts, and so the scores. But the stems and pairs of the other readings are indexed too: without footnote marks, which in a PDF are plain digits at a word's end, and with any two doubtful breaks in a row taken each way.
A file that is UTF-8 but for stray bytes is read so. What is typed is cut as before, so neither reader changes.

**Tests.** `a_phrase_is_found_whichever_way_the_ends_of_its_lines_and_its_footnote_marks_are_meant`, and three more cases in `text_is_read_in_the_usual_encodings_and_other_files_have_none`.
They were not run without the fix. The first case failed on the program from before it, and now finds every phrase.

**Cost.** A text with hyphens at its lines' ends is gone through five times where it was once, and each such hyphen adds up to two stems and three pairs. A search for `tenant` now also finds `lieu-` `tenant`.
The format of the index of the text is now 3, for this and for [bug 481](bug-481-sideways-text.md), so an indexer reads every document once more.

**Tried again.** A tester of the fixes, in a review made within the project, apart from the code, found four more misses: a break before a capital (`INSTI-` `TUTIONS`, in a real opinion), a break at a form feed, `counsel,2 but`, and UTF-8 with more stray bytes than accents.
The fix had also brought one in: `NESTLÉ’S` in Windows-1252 looks like UTF-8, so `Nestlé` was no longer found.

A break before a capital is now in doubt, a form feed or a carriage return ends a line, and the text is also read without up to three digits that follow punctuation closely. A file that is partly UTF-8 is indexed in both encodings.
`a_phrase_is_found_across_a_break_before_a_capital_a_form_feed_and_a_mark_after_punctuation` and `a_file_whose_encoding_is_in_doubt_is_found_by_the_words_of_either` were seen to fail without that. The tester's cases pass.
A text with such digits is gone through up to nine times, and one in doubt of its encoding twice as often; we did not time that. The format keeps its unpublished number, so an indexer's cache from an earlier commit in format 3 lacks these readings.

**What is open.** A phrase is missed if a running head, or anything else that is no part of it, lies within it at a page's end, or a plain mark that looks like a decimal, as in `1984.2`, or stands after a space.
`a_phrase_is_found_across_a_running_head_and_a_mark_that_looks_like_a_decimal` is expected to fail. No fix was tried. The indexer does not know a page's head from its body, and dropping every decimal would have `1.5 acres` found as `1 acres`.

**Tried again.** Another tester, in a review made within the project, apart from the code, tried the last fix on real processes. The first cases held. It brought in one miss, of a compound with a soft hyphen at a page's end. Still missed are two marks in a row, and a mark after a closing quote in Windows-1252.
`known_bug_400_a_phrase_is_found_across_a_soft_hyphen_at_a_pages_end_and_two_marks` is expected to fail.
