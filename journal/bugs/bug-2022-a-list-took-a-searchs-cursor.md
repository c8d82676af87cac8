# Bug 2022: a large library's list took a search's cursor, and ended in silence

**Fixed.** Found by a check of the fix for [bug 1734](bug-1734-the-api-lists-no-large-library.md), made within the project. It came with that fix, and no release had it.

**Cause.** A first page with an empty `q` is of the index. The listing read its cursor as a place after all names.

**Fix.** A request with such a cursor goes on in the index. The cursor is told by its form, so a list whose page ends at a name such as `--5` would be misread.

**Test.** The case `2022-…`.
