# Bug 1102: deleted, hidden and struck-out words were live, and live ones struck out

**Fixed.**

A review of ordinary files, made within the project, found it. The note of a deleted sentence was shown, as were words that a style hides and a header that is switched off. A pasted table read as struck out.

**Cause.** Styles were not resolved, notes and headers were printed whether or not anything used them, and a web page's `style` was searched for a word.

**Fix.** Each reader resolves its styles into one `Look`. Only the notes, comments and headers that are in use are printed. Web pages keep a stack of open elements, which simplecss matches their style sheets against.
Word's and OpenDocument's words on their own colour are hidden, and a PDF's words with a rule through them read as struck out.

**Tests.** `crates/formats/src/tests/unseen.rs`, and `words_with_a_line_through_them_say_so`.

**Cost and limits.** Word's body and a web page are gone through twice. Servo's selectors would know more than simplecss, but their licence is not among ours.
So rules with `:not()` or sibling selectors are not applied, nor are style sheets in other files.
