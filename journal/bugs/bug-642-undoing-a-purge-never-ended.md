# Bug 642: undoing a thief's purge of a deleted name never ended

**Fixed.** Found by a tester, in a review made within the project, apart from the code, on real processes.

**How it showed.** A thief with an admin's key purged a name that was deleted, but could be restored. Every run of `restore --writer` then said "Put back 1", added a removal to the log, and exited with 4, saying to run it again.
It never said that the kept version was erased.

**The cause.** A purge of an empty name was taken for a write that had filled it, and so was undone by a removal. That changed nothing.

**The fix.** A name that a purge has left empty needs no removal. It is reported as `lost` if a version had been displaced before the thief's writes, and since any earlier purge. That includes a version which had expired anyway.

**Test.** `undoing_a_thiefs_purge_ends_and_says_whether_versions_were_erased` in [`log/tests.rs`](../../crates/client/src/log/tests.rs), which failed without the fix. **Cost.** None.
