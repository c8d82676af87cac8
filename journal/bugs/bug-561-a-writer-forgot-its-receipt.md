# Bug 561: a writer could read a snapshot from before its own write

**Fixed,** in both readers, within the limits of bug 493. Found by a tester of the readers, in a review made within the project, apart from the code, on real processes.

**How it showed.** A device stored a corrected document, and every disk then went back to a backup. The same device's `get` gave the earlier version, and exited with 0. A device that had only read the correction was refused, as promised.

**The cause.** A writer verified the servers' signed heads in the proof of its receipt, and then dropped them. Only pins raised the stored head.

**The fix.** Once a write is acknowledged, or provisional ones are settled, the writer stores the proof's head as it would a pin's. If that fails the write is still reported as done, and the next retrieval meets the same trouble.

**Tests.** Four of [`rollback.test.ts`](../../web/reader/test/rollback.test.ts), for each reader and each kind of write. Each failed without the fix.

**Cost.** One synced write on the device for each commit. While others write, that head can be ahead of what a following reader has heard, and its next retrieval then pins first, or in TypeScript tries twice.
After a rollback, a writer's first retrieval stops the library as a reader's does.

**Tried again.** Another tester, in a review made within the project, apart from the code, tried to break this on real processes. If the new history has passed the lost write, and the device writes once more before it reads, it got the earlier version as before.
A device kept one replaced head until it had checked the manifests after it, and that was the oldest. A writer checks none, so its next write overwrote the lost head.

**The rest.** A device now keeps every head that it replaces until its next catching up has checked them: the first, and at least the last 1,024. No message changes.
The last two tests of `rollback.test.ts`, one for each reader, failed without that. [The forks](../../docs/vectors/forks.json) have a case for it too.
It costs a device that only writes up to 100 KB, or in TypeScript 1,025 empty entries, which are listed at each write.

**Limits.** That list finds a fork only in manifests that the reader fetches. It forgets the lost head if the device stores over 1,024 more before it reads, or loses power just as it replaces that one.
So a writer now also notes the term of each write, which is the fix of [bug 493](bug-493-a-fork-behind-the-oldest-manifest.md), and no later write replaces a note that it contradicts. That bug's limits are what is left of this one.
The note is now synced, so a power cut is not among them. `a_fork_behind_a_checkpoint_is_found_after_a_power_cut_…` failed without that.

**Tried a third time.** Another tester found no false fork in 3,200 calls in Rust, over 1,600 writes in TypeScript, and three tabs of Chromium. There was one more way to the earlier version, in both readers.
A device's first `ls` starts from the newest checkpoint, and then forgot the replaced heads from before it, unchecked. They are now kept until the index has caught up. The forks have the case, which failed in both readers without that.
