# Bug 1600: `orText` with several slots failed its verification

**Closed.** [A check of the one reader](../measurements/checking-the-one-reader.md), made within the project, found that the package's `get` failed if `NAME.txt` was long too.

It no longer shows. `Location::select` chooses the text's row along with its seat, so the ranges are aimed at the text too. The case `1600-…` holds it to that.
