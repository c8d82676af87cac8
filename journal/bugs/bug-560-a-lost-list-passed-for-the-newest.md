# Bug 560: after a rollback, a list of lost documents passed for the newest

**Fixed,** in both readers. Found by a tester of the readers, in a review made within the project, apart from the code, on real processes.

**How it showed.** A device listed the library at snapshot 5, and every disk then went back to a backup of snapshot 2. `ls`, `search`, `v1/refresh` and `updateListing` succeeded, with three names that were lost and without one that was written since.

**The cause.** A refresh took the later of the pinned head and the stored one, and found its catalog there already. A retrieval is refused because it sends that head to the servers. A refresh sent it nowhere.

**The fix.** A refresh succeeds only once a pin has reached the head that the device had seen. If the first has not, it pins again, every 0.2 s, and after 3 s it says that the servers lack that snapshot.
No name is involved in a refresh.

**What we did not do.** Asking a relay for that head's manifest would take one call. But a relay that ran on through the rollback has it in its cache, and its word is not signed.

**Tests.** The first of [`rollback.test.ts`](../../web/reader/test/rollback.test.ts) has both readers, and failed for each without the fix. The second, and `a_refresh_is_not_refused_if_the_device_sees_a_later_snapshot_…`, keep the case in which a pin is merely late.

**Cost.** One more pin where the device saw a later snapshot while the first was under way. A device that has seen a head which has not spread, because those who hold it are down or cut off, cannot list until it has.

**Tried again.** Another tester, in a review made within the project, apart from the code, brought that cost about on real processes. It is [bug 572](bug-572-a-head-that-never-spread.md), whose fix has removed it.
