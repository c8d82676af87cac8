# Bug 1057: a search found a PDF's blacked-out words

**Partly fixed.** Words are still found under a bar that is a part of a long scan, or filled with a tiled pattern.

A review of ordinary files, made within the project, found it. Words were found under boxes that were filled together, on a highlight of their own colour, and under a thick line or a black picture.

**Cause.** Only one opaque rectangle, drawn after the words, counted as a cover.

**Fix.** Everything that is painted is a coat (`crates/pdf/src/coats.rs`): fills, outlined strokes, pictures, typed blocks and annotations, each within its clips.
A letter has ten spots, and is gone once coats hide six, or if the coat under it has its colour. A picture hides words if it is all one colour, or where it is black, so a scan keeps its reading.
Light shapes that look like letters hide nothing, or a watermark would punch holes in words.

**Tests.** `words_are_left_out_however_they_were_blacked_out` and `words_that_are_only_framed_crossed_or_marked_are_kept` in `crates/pdf`. The texts of 36 real opinions did not change by a byte.

**Cost and limits.** Pictures are now decoded for a page's text, up to 200 million pixels a file. More would use up the parser's 20 s, and the file would not be searched at all. So a bar within a longer scan is not seen.
Nor is a cover that is filled with a tiled pattern. Drawing each page and comparing pixels was considered, and dropped for the same reason.
