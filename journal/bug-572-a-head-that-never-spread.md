# Bug 572: a device that has seen a head which never spread cannot list

**Open,** in both readers. It came with the fix of [bug 560](bug-560-a-lost-list-passed-for-the-newest.md), which we keep, since that was a wrong answer.
Found by a tester of that fix, in a review made within the project, apart from the code, on real processes.

**How it showed.** A site with the only librarian and 6 servers was cut off as it published a head. A device listed that snapshot, and the site went down. With 34 servers up, all of which had staged the commit,
that device's `ls`, `search`, `updateListing` and `refresh` were refused after 3 s, with word that the servers lack the snapshot. One retrieval ended it. Other devices could list.

**The cause.** A refresh waits for a pin that reaches the stored head. Only a retrieval hands a head to the servers, and a pin does not say what they have staged.

**What is left to try.** No fix has been tried. A refresh could make a retrieval of no name before it refuses. But `ls`, and the page's own refreshes, would then stop a library that was rolled back, as `get` does.
Or servers could attest that they have staged a given snapshot, which changes the wire.

**Test.** [`unspread-head.test.ts`](../web/reader/test/unspread-head.test.ts), which is expected to fail. It has the TypeScript reader alone.
