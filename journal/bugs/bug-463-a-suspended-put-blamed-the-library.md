# Bug 463: a suspended `put` of a folder blamed the library, and dropped the rest

**Fixed.** It came with the fix of [bug 108](bug-108-settling-in-an-outage.md). The failure was explicit.

**How it showed.** Found by a tester of the readers' fixes, in a review made within the project, apart from the code. A `put` of 6,000 files was stopped for 14 s with every node up. In 3 of 5 runs it then refused over 1,500 unsent.

**The cause.** A write in doubt, with nothing stored for a second, was taken for an outage. The process's own pause brings about both.

**The fix.** A write during which the process stood still for a second or two says nothing of the library. If there is an outage too, the next files find it.

**The test** is `a_failure_holds_no_files_back_if_the_process_was_suspended_meanwhile`, which failed without the fix. In three runs of the first case all 6,000 were stored.

**Cost and limit.** A process that is starved of processor time may wait out an outage more than once. The files that were under way can still be reported as in doubt, as 256 were in one of those runs.

**Tried again.** Another tester, in a review made within the project, apart from the code, tried to break this on real processes. 3 of 3 suspended imports stored all 6,000 files.
