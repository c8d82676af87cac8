# Bug 2037: a list's numbers were lost in silence if a variable made its markers

**Fixed.** It came with a fix of [bug 1981](bug-1981-lists-lost-their-numbers.md), and a review of that, made within the project, found it before it was released.
It took `li::marker{content:var(--n)}`.

**Cause.** The marker replaced the number, and we do not work variables out.

**Fix.** In a numbered list it reads `[unread: number]`, and so does a marker whose rule only perhaps applies.

**Test.** `a_sheet_adds_no_number_or_word_…`.
