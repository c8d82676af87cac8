# Bug 1119: words were joined, split or misspelled

**Fixed.**

A review of ordinary files, made within the project, found it. 1/3 read 13, a spaced heading was single letters, and `.mht`, XML and some mail were indexed as source.

**Cause.** Text was taken in the order in which it is stored, whatever its place meant.

**Fix.** Formulas are written on one line. Raised letters, dropped capitals, pictures' titles and flowed mail read as they look, and an endnote's mark is an aside to a phrase.
In a PDF, overprinted letters count once, accents join their letters, `ActualText` is obeyed, and even spacing is no gap. Each Chinese or Japanese letter is a word of its own.

**Tests.** `crates/formats/src/tests/letters.rs`, and `a_word_is_spelled_as_it_looks_however_its_letters_are_placed`.

**Cost and limits.** Four single letters in a row, evenly spaced with no space drawn between them, read as one word.
A Chinese word needs quotation marks to be sought as a whole, and Thai is still not parted.
