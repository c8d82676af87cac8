# Bug 2230: a sync that was written as the guide says was refused

**Fixed.** Found by a check of the fix for [bug 1926](bug-1926-a-new-entry-switched-exclude-off.md), made within the project. It came with that fix, and no release had it.
`sync office --prefix 2019/ --exclude '2019/**/*.eml'` stored nothing once a mail was saved outside `office/2019`.

**Cause.** It refused wherever the pattern would have matched by beginning with the prefix, even if it had never been read so. Its advice, to leave the prefix out, also made a pattern match at any depth.

**Fix.** It refuses only if that reading has kept a file back on this device. The advice is to put `/` in the prefix's place.

**Test.** `a_pattern_that_never_kept_anything_back_by_the_prefix_is_a_path_from_the_top`.

**Cost.** A sync with such a pattern may walk its folder once more. The time was not measured.
