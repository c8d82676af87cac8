# Bug 2038: an icon's name was read as words

**Fixed.** It came with a fix of [bug 1981](bug-1981-lists-lost-their-numbers.md), and a review of that, made within the project, found it before it was released.
`content:'chevron_right'` came into its sentence.

**Cause.** We looked for the font of icons only on the `::before`, and not on its element.

**Fix.** The font that it inherits counts too, if its name speaks of icons or symbols.

**Test.** `a_sheet_adds_no_number_or_word_…`.
