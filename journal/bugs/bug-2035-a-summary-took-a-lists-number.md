# Bug 2035: a `summary` took a list's number

**Fixed.** It came with a fix of [bug 1981](bug-1981-lists-lost-their-numbers.md), and a review of that, made within the project, found it before it was released.
With `summary{display:list-item}`, as common sheets have it, the later items of a list read one too high.

**Cause.** Whatever is displayed as an item was counted, and browsers do not count a summary.

**Fix.** Nor do we.

**Test.** `a_sheet_adds_no_number_or_word_…`.
