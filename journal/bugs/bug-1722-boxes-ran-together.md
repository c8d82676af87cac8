# Bug 1722: words that a style sheet sets apart were joined

**Fixed.** A review of ordinary files, made within the project, found it. Two items of a flex box read `PlaintiffOkafor`, and neither was found.

**Cause.** Only `display: block` parted words.

**Fix.** So do the other kinds of block, cells, the items of a flex box or a grid, and boxes with a width. A narrow box, or one without a width, may be a letter of a word and parts nothing.

**Test.** `boxes_of_a_page_…` in `crates/formats/src/tests/shown.rs`.
