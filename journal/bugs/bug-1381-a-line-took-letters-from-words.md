# Bug 1381: a stamp's frame took letters out of a PDF's words

**Fixed.** It came with the fix of bug 1057, and a review of that, made within the project, found it. Any stroke of 1 point could hide a letter, and one of 3 covered all the spots at which a letter is sampled.

**Fix.** A stroke hides only from 5 points on. **The cost** is that words which are scribbled out with many thinner strokes are found.

**Tests.** A further row among the PDF tests of what hides nothing, and the case `1381-…`.
