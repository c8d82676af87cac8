# Bug 1872: a Word file's blacked-out words were shown

**Fixed.** Found by a check of the fix for [bug 1720](bug-1720-white-words-on-dark-shading.md), made within the project. It came with that fix, and no release had it.

**Cause.** The fix dropped a style's shading where the paragraph had its own, and then did not use the paragraph's.

**Fix.** The paragraph's own shading counts.

**Test.** `white_words_on_a_dark_…` in `crates/formats/src/tests/shown.rs`.
