# Bug 1057: a search found a PDF's blacked-out words

**Partly fixed.** Words under a bar that is a part of a scan are still found after its 350th page, on a page of over 20 million pixels, and by the page's Find in a scan of over 23 pages.

A review of ordinary files, made within the project, found it. Words were found under boxes that were filled together, on a highlight of their own colour, and under a thick line or a black picture.

**Cause.** Only one opaque rectangle, drawn after the words, counted as a cover.

**Fix.** Everything that is painted is a coat (`crates/pdf/src/coats.rs`): fills, outlined strokes, pictures, typed blocks and annotations, each within its clips.
A letter has ten spots, and is gone once coats hide six, or if the coat under it has its colour. A picture hides words if it is all one colour, or where it is black, so a scan keeps its reading.
Light shapes that look like letters hide nothing, or a watermark would punch holes in words.

**Tests.** `words_are_left_out_however_they_were_blacked_out` and `words_that_are_only_framed_crossed_or_marked_are_kept` in `crates/pdf`. The texts of 36 real opinions did not change by a byte.

A tiled pattern hides words if its tile would hide a letter that filled it: `a_tiled_cover_hides_words_unless_they_show_through_it`.

JPEG 2000 takes ten times as long to decode, so a scan in it is decoded at a quarter of its width (`a_bar_hides_its_words_in_a_scan_in_jpeg_2000`). The decoders of other kinds offer no such thing.

**Cost and limits.** Pictures are now decoded for a page's text. More than 200 million pixels might use up the parser's 20 s, and the file would not be searched at all.
So a long scan is read in up to 16 such parts, each in a process of its own (`a_bar_hides_its_words_on_every_page_of_a_long_scan`). That is paid at upload and again by the indexer, and a file that was made to be slow can take 17 times as long as before.
The open page does not do so, since Find and Quote would wait a minute for a long scan's text. Drawing each page and comparing pixels was dropped as slower still.
