# Bug 1762: a read waits without end if the device's storage hangs

**Open.** Found by [a review made within the project](../measurements/checking-the-one-reader.md), by reading.

**Cause.** The stored roster, keys and index are read before a retrieval's cap begins, and no call to a page's store has a limit.

**Why it stays.** No fix was tried. A limit has to leave out the time for which a tab is frozen, and a read must not go on without the device's mark.

**Test.** `known_bug_1762_…` in the simulation's `remainders.rs`.
