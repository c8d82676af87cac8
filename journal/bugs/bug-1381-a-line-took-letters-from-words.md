# Bug 1381: a stamp's frame took letters out of a PDF's words

**Fixed.** It came with the fix of bug 1057, and a review of that, made within the project, found it. Any stroke of 1 point could hide a letter, and one of 3 covered all the spots at which a letter is sampled.

**Fix.** A stroke hides only from 5 points on. That let words be found which are scribbled out with a thinner pen, so thin strokes are now added up (`crates/pdf/src/scribbles.rs`):
three or more must ink half of a letter's square, over a stretch longer than a frame's corner. A looser scribble can be read through, and its words are kept.

**Tests.** A further row among the PDF tests of what hides nothing, `words_that_are_scribbled_out_…` beside it, and the case `1381-…`.
