# Bug 2065: a fallback font made all of a sheet's words pass for icons

**Fixed.** It came with the fix of [bug 2038](bug-2038-an-icons-name-became-words.md), and a review of that, made within the project, found it before it was released. "The motion is Not granted" lost the word that its sheet added.

**Cause.** Common lists of fonts end in `Segoe UI Symbol`, and the whole list was searched for such a name.

**Fix.** Only the first font counts.

**Test.** `a_sheet_adds_no_number_or_word_…`.
