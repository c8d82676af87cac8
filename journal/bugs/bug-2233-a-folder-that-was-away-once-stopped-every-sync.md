# Bug 2233: a folder that was away for one run stopped every later sync

**Fixed.** Found by a check of the fix for [bug 2230](bug-2230-a-documented-exclude-was-refused.md), made within the project. No release had it.

**Cause.** While `office/2019` was missing, `--prefix 2019/ --exclude '2019/**/*.eml'` was read as beginning with the prefix. The device noted that for a mail which the library already had.

**Fix.** It notes only a file that has no document, or a document that has no file.

**What is left.** If such a mail is new in that very run, it has been kept back, and later runs are refused until the pattern is a whole path.

**Test.** `a_pattern_that_never_kept_anything_back_by_the_prefix_is_a_path_from_the_top`.

**Cost.** A sync with such a pattern may walk its folder once more. The time was not measured.
