# Bug 572: a device that has seen a head which never spread cannot list

**Fixed,** in both readers, but the fix has a fault that is open: see the end. It came with the fix of [bug 560](bug-560-a-lost-list-passed-for-the-newest.md), which we keep, since that was a wrong answer.
Found by a tester of that fix, in a review made within the project, apart from the code, on real processes.

**How it showed.** A site with the only librarian and 6 servers was cut off as it published a head. A device listed that snapshot, and the site went down. With 34 servers up, all of which had staged the commit,
that device's `ls`, `search`, `updateListing` and `refresh` were refused after 3 s, with word that the servers lack the snapshot. One retrieval ended it. Other devices could list.

**The cause.** A refresh waits for a pin that reaches the stored head. Only a retrieval hands a head to the servers, and a pin does not say what they have staged.

**The fix.** After two pins that fall short, a refresh sends its head in a new request, `OfferHead`, which a relay passes on. A server takes that head only if it holds its manifest.
The refresh still succeeds only once a pin shows the head, so nothing rests on the relay's word.

**What we did not do.** A refresh could make a retrieval of no name. But `ls`, and the page's own refreshes, would then stop any library that was rolled back, as `get` does.

**Tests.** [`unspread-head.test.ts`](../web/reader/test/unspread-head.test.ts) has both readers, and the command without a relay too. Each failed without the fix.
The first of [`rollback.test.ts`](../web/reader/test/rollback.test.ts) shows that a library which was rolled back still refuses such a device, and serves others.

**Cost.** A new request. A device whose head the servers lack sends it once in each attempt, and is charged about one retrieval for each cell.

**What is open.** We said that `OfferHead` never stops a library that has gone back to a backup. That was false, as a tester showed on real processes, in a review made within the project, apart from the code.
A server takes the head if it holds the manifest, whether or not 24 hold the pieces, and it then spreads the head. With a backup taken while a commit was staged on 20 servers, one listing by a device whose head was that commit
succeeded, and all reads and writes stopped. Before the fix, that listing was refused and the library went on. Nothing is lost but what the rollback lost, and a `get` from that device always did the same.
So we keep the fix: the fault that it mends needs only an outage, and this one a use of backups that the guide warns against. `old_copies::known_bug_572_…` is expected to fail.
We have tried no fix. No one server can tell, so the offer needs a round before it which asks, without effect, whether enough servers of every slice have the pieces.
