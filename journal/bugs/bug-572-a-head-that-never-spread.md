# Bug 572: a device that has seen a head which never spread cannot list

**Closed:** [a device lists only at a certified head](../decisions/certified-heads.md), so no later pin misses it, and no device offers its head to the servers.

**Fixed,** in both readers, but a fault of the fix is partly open. It came with the fix of [bug 560](bug-560-a-lost-list-passed-for-the-newest.md), which we keep, since that was a wrong answer.
Found by a tester of that fix, in a review made within the project, apart from the code, on real processes.

**How it showed.** A site with the only librarian and 6 servers was cut off as it published a head. A device listed that snapshot, and the site went down. With 34 servers up, all of which had staged the commit,
that device's `ls`, `search`, `updateListing` and `refresh` were refused after 3 s, with word that the servers lack the snapshot. One retrieval ended it. Other devices could list.

**The cause.** A refresh waits for a pin that reaches the stored head. Only a retrieval hands a head to the servers, and a pin does not say what they have staged.

**The fix.** After two pins that fall short, a refresh sends its head in a new request, `OfferHead`, which a relay passes on. A server takes that head only if it holds its manifest.
The refresh still succeeds only once a pin shows the head, so nothing rests on the relay's word.

**What we did not do.** A refresh could make a retrieval of no name. But `ls`, and the page's own refreshes, would then stop any library that was rolled back, as `get` does.

**Tests.** [`unspread-head.test.ts`](../../web/reader/test/unspread-head.test.ts) has both readers, and the command without a relay too. Each failed without the fix.
The first of [`rollback.test.ts`](../../web/reader/test/rollback.test.ts) shows that a library which was rolled back still refuses such a device, and serves others.

**Cost.** A new request. A device whose head the servers lack sends it once in each attempt, and is charged about three retrievals for each cell.

**A fault of the fix.** We said that `OfferHead` never stops a library that has gone back to a backup. That was false, as a tester showed on real processes, in a review made within the project, apart from the code.
A server takes the head if it holds the manifest, whether or not 24 hold the pieces, and it then spreads the head. With a backup taken while a commit was staged on 20 servers, one listing by a device whose head was that commit
succeeded, and all reads and writes stopped. Before the fix, that listing was refused and the library went on.

Whoever offers the head to servers, a relay or a direct reader, now first asks them with `GetHoldings`, which has no effect. It goes on only if 28 of some cell of every slice have the commit with all its pieces.
So many are up of the 34 that staged it, and 24 of them are honest. If a backup has the commit on that many, its register may still be from before, and writes would stop until `recover-register`.
So it also asks the librarians, and offers nothing if one that is ready has an earlier snapshot in its register.
`old_copies::a_listing_does_not_stop_…` failed without the first check, and the one after it without the second.

No message changes, but any role may now send `GetHoldings`, so upgrade the servers first. An offer takes two more round trips, and up to 0.4 s if a librarian is silent.
If 6 servers that staged the commit are down and others deny having it, or a stolen librarian objects, the listing is refused until a retrieval has handed over the head.

**What is open.** If no librarian answers, a listing can still bring back a commit that a backup has whole and its register lacks. Reads then go on, with that write, and the librarian asks for `recover-register`.
So it can if a librarian answers but is not ready, as a tester suspected. The two `old_copies::known_bug_572_…` show these, and are expected to fail.

Refusing the offer without a librarian's word would bring this bug back, since its only librarian was down. One that cannot read its register has no word to give.
Heeding one that is not ready, but names a snapshot, would close a part of the gap. But one that is cut off from the servers no longer reads the register, and its old reading would refuse listings of a library that has lost nothing. We have not tried it.
