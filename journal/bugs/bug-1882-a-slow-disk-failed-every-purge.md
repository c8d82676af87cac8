# Bug 1882: one slow disk failed every purge

**Fixed.** Found by a check of the fix for [bug 1840](bug-1840-a-power-cut-undid-a-purge.md), made within the project. It came with that fix, and no release had it. One server's sync took 2.5 s, and each purge exited with 4 after 41 s.

**Cause.** The server gave a sync up after 2 s, and began a new one each time that it was asked.

**Fix.** A sync that has begun runs to its end, and then counts.

**Test.** The case 1882.
