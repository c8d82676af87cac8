# Bug 1720: a Word file's white words on a dark paragraph or cell were dropped

**Fixed.** A review of ordinary files, made within the project, found it. They were neither shown nor found, and there was no caution.

**Cause.** Any shading in a style counted as the letters' own, though the paragraph or the cell had another. Shading that was switched off counted too.

**Fix.** The nearest shading counts: the letters', the paragraph's, its style's, the cell's, and then the table's style. A white one of those last two does not, since a kind of row may have another.

**What failed.** The first fix dropped a style's shading without using the paragraph's own, and so showed blacked-out words. A review found that before it was released (bug 1872).

**Test.** `white_words_on_a_dark_…` in `crates/formats/src/tests/shown.rs`.
