# Bug 636: the recorder's episode `late_commit` no longer kept the register away

**Fixed.** Found by a tester of the core, in a review made within the project, apart from the code, by reading. It is a fault of a check, not of the product.

**Cause.** The episode held a lock on the register's folder, which librarians have not taken since the fix of bug 426. So it held no commit up, and still excused failed writes.

**Fix.** It makes the folder read-only instead, as that tester did. The commit is staged, and its swap fails until 17 disks have been replaced.

**Test.** `testing/audit/promises/run --only late_commit`. Its record names the manifest that was staged.
