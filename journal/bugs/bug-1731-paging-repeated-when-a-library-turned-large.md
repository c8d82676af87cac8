# Bug 1731: paging by name repeated one page once the library had become large

**Fixed.** A review of search, made within the project, found it. The first page came a hundred times, and the rest never.

**Cause.** A listing's cursor is a rank and a name, and the search of a large library read it as its own list of marks.

**Fix.** That cursor is refused, with the advice to begin again. It is a place in another order, and does not say what was shown. The refusal comes after the last round, so the same is sent.

**Test.** The case `1731-…`.
