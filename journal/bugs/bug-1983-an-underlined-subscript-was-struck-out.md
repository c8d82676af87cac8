# Bug 1983: an underlined subscript in a PDF was read as struck out

**Fixed.** A review of the readers of files, made within the project, suspected it. An underlined "CO₂ rose" that Chromium printed read `CO[struck out: 2] rose`.

**Cause.** An underline is drawn in one piece for each size of letter. The subscript's piece passes through it, and begins and ends with it, as a line that strikes it out would.

**Fix.** A rule strikes nothing if it goes on, at the same level, under a larger letter beside it.

**Limit.** Where only the subscript is underlined, the page shows a line through it and nothing else, as it does if that is struck out. It is read so.

**Test.** `an_underline_that_passes_through_a_subscript_…`.
