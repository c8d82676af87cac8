# Bug 400: a search of the text missed documents that had the quoted phrase

**Fixed** by [one graph of readings, and near misses for the rest](../decisions/readings-and-serials.md). What follows is the story until then.

A note that goes on over the page with no rule above it is now followed, if its rest begins in small letters after a full stop. A bare number whose note is not on its page still gives only a near miss, as `known_bug_400_…` shows: `counsel 2 at` is spelled as `paid 2 at` is.

**Partly fixed.** Several causes each hid a document, with no warning. What is left is at the end.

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

**Tried again.** Another tester, in a review made within the project, apart from the code, tried the last fix on real processes. The first cases held. It brought in one miss, of a compound with a soft hyphen at a page's end. Still missed were two marks in a row, and a mark after a closing quote in Windows-1252.

**The third fix.** A soft hyphen is in doubt at a page's end, and where both halves are words of the document. A mark may follow another, or a number if a capital comes next, as in `1984.2 Nobody`. `™` is a mark too. What is not UTF-8 is read as Windows-1252.

At each page's end, the places where the body may end are tried with those where it may go on: before up to 2 short lines or the footnotes, and after up to 5 short lines. Of 80 phrases that cross a page's end in real opinions, 49 were missed.
Now one is, which our sampling had put together wrongly. `a_phrase_is_found_across_a_running_head_and_a_mark_that_looks_like_a_decimal` and `a_phrase_is_found_across_a_soft_hyphen_at_a_pages_end_and_two_marks` were seen to fail without the fix.

The indexer's cache of 180 opinions grew by 2.5%, and their index from 28 blocks to 29. With the filter's own errors taken out, 20 common phrases found 817 documents before and 818 after. Trying any lines as a head, or as the start of footnotes, gave 821, and we gave that up.
`"Section 4 Payment"` now finds `Section 4.2 Payment`.

**Numbered lines.** A tester of the clients, in a review made within the project, apart from the code, found that on pleading paper every phrase that crossed a line was missed. The text is now also read without the numbers that begin lines and count up by one.
`a_phrase_is_found_across_the_numbers_of_lines` was seen to fail without that. The same tester's `Roundup™` and `Šimko` are found since the third fix.

**Too much was left out at once.** A tester of the fixes, in a review made within the project, apart from the code, found misses that the last two fixes had brought in: `(Rules 12,13)4 alone` lost its 13 along with the mark, and `chalet,4 with` lost a 2 that began the next line.
Now the text is also read without only its surer marks, and with the numbers of its lines and without. A line's number may have punctuation after its space.
`a_phrase_is_found_across_a_mark_after_two_numbers` and `a_phrase_is_found_across_a_lines_number_whatever_stands_beside_it` were seen to fail without that.
A text is gone through up to four more times, which we did not time. `"1250 euros"` finds `1250,50 euros`, which is spelled as a year with a mark is.

**An attempt that was undone.** We also read citations without the numbers of lines. A tester of the fixes, in a review made within the project, apart from the code, showed that this lost real pages in texts with no such numbers:
`392 U.S.` `1 (1968).` before a footnote 2 was indexed as 392 U.S. 1968. For a phrase a wrong guess only adds a reading, but for a citation it took the right one away. Citations are again read from the text as it stands.
`a_citations_page_or_volume_is_not_taken_for_a_lines_number` was seen to fail with the attempt. Asking for a longer run of numbers was not tried.

**What is open.** A phrase is missed across a plain mark after a space, in a footnote that goes on over the page, across a head or foot that is longer than those above or reads like prose, and across the end of a page whose lines are numbered.
The first cannot be fixed from the text: `counsel 2 at trial` is spelled as `paid 2 at once` is, and dropping every small number would find documents by phrases that they do not have.
For the second, nothing but a rule marks where a footnote goes on, and a PDF draws that as a line. Both would take the size of the type, which the indexer is not given, and a plain text does not have.
`known_bug_400_a_phrase_is_found_across_a_mark_after_a_space_and_in_a_footnote_that_goes_on` is expected to fail.

A line's number is still taken for the page in `384 U.S.` `13 436`, and for the volume in `384` `13 U.S. 436`, which is spelled as a list of cases with pin pages is.
`known_bug_400_a_lines_number_is_not_taken_for_a_citations_page` and `…_volume` are expected to fail.

A later tester of the clients found three causes that are fixed as bugs [711](bug-711-a-citation-across-a-pages-end.md), [712](bug-712-a-footnotes-number-was-glued.md) and [713](bug-713-bold-words-were-read-twice.md), and these in hand-made files, for which we have tried no fix:
RTF and HTML are indexed as their source, a star page's number stands within a phrase, a form's values are not drawn, a widely spaced heading is read as letters, and `4 a 384` is taken for a citation.
`known_bug_400_a_phrase_is_found_across_markup_and_a_star_page` shows the first two, and is expected to fail.
