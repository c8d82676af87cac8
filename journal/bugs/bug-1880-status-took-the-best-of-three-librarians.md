# Bug 1880: with three librarians, `status` allowed failures that stop writes

**Fixed.** Found by a check of the fix for [bug 1741](bug-1741-status-ignored-the-librarians-links.md), made within the project. Two librarians could not reach 2 of 10 servers, and `status` allowed 2 more failures. One was enough to stop all puts.

**Cause.** It counted the best librarian's links, but a commit takes two librarians.

**Fix.** It counts the second best's.

**Test.** The case `1741-a-commit-takes-two-librarians-links`.
