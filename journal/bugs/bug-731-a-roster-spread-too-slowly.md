# Bug 731: after an interrupted publish, direct reads were refused while the roster spread

**Its tests have gone** with the replicas. See [One server for each share](../decisions/one-server-for-each-share.md).

**Closed:** [a cell that starts all at once waits](../decisions/cold-starts.md), so readers no longer ask which cells a server knows of.

**Partly fixed.** Found by a tester, in a review made within the project, apart from the code, on real processes. The fourth fix of [bug 512](bug-512-copies-from-before-a-replica.md) had brought it in. No answer was wrong.

**How it showed.** A `publish` that added a replica was interrupted when one or a few servers had the roster. With 6 servers paused, `get --direct` was refused for 5 to 13 s, though 34 were up.

**Cause.** The reader gets the roster from one server, and from then on counts no server that has not heard of the new cell. Each of those asked one peer a second for news, and waited 2 s for one that was paused.

**The fix.** A server that takes a roster which adds a cell asks each server of its own cell for its status, all at once, and offers the roster to those that lack the cell. It does so again at a start, if the roster that it was given by hand lacks one.
That hastens only what their asking would have done. A server's offer vouches for nothing, so old copies that get it wait for their replica as before, and a retired server offers nothing.

**What we did not do.** The reader could hand on a roster that a server gave it. But servers take an admin's offer as the word that they are current, so an admin's `get --direct` would release old copies.

**Test.** `direct_reads_go_on_when_adding_a_replica_is_interrupted_while_six_servers_are_paused`, in `old_copies.rs`, failed without the fix.
On real processes, on a very busy machine and with the relay stopped, the first read was refused in 2 runs of 2 before, and in 0 of 2 after, when all 34 had the roster before the read began.

**What is open.** If no server that has the roster passes it on, because each lies, is cut off from the other nodes or has just gone down, a device that got it from one is refused until it spreads or `publish` is repeated.
`known_bug_731_…` shows that.

**Cost.** For each cell that is added, and at such a start, a server makes 39 calls for a status, and sends the roster to those that lack it. No format or message changes.
