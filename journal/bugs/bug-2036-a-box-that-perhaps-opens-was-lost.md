# Bug 2036: the words of a box that perhaps opens were lost in silence

**Fixed.** It came with a fix of [bug 1380](bug-1380-shown-words-were-taken-for-hidden.md), and a review of that, made within the project, found it before it was released.
A box of no height was left out although a rule under `@supports` opened it.

**Cause.** Of a rule that perhaps applies, only `max-height` and `max-width` counted.

**Fix.** If such a rule sets anything that bears on a box's room, the box is not taken for shut.

**Test.** `a_sheet_adds_no_number_or_word_…`.
