# Bug 803: an idle librarian that was cut off from the servers said that it was ready

**Fixed.** Found by a tester, in a review made within the project, apart from the code.
The only librarian had been cut off from all 40 servers, or from 7, for 40 s. `status`, `doctor` and its `/ready` found nothing wrong until a write had failed.

**Cause.** Its state changed only when a commit failed. It told writers that it did not reach the servers, but none of the three reads that.

**Fix.** It says that it is blocked, and why, while too many of a cell's servers have been silent for 2 s. It looks at such a cell every second, so that ends by itself.
Writers choose as before: it says so only while it already tells them that it does not reach the servers. An idle librarian looks at one cell a second, so with many cells it takes that much longer to notice.

**Test.** `an_idle_librarian_says_that_it_is_blocked_while_it_is_cut_off_from_the_servers`, in the simulation's `librarians.rs`, fails without the fix.

**Cost.** In an outage of the servers, idle librarians now show as blocked too, and `node wait` for one waits for the servers. No format or message changes.

By a tester's reading, which was not run, such a librarian no longer holds back a head that a device offers after a restore. That is within [bug 572](bug-572-a-head-that-never-spread.md), which takes a library with no librarian that is ready.
