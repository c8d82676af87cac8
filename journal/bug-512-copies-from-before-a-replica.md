# Bug 512: a cell from copies older than its replica answers with replaced bytes, though a librarian knows better

**Partly fixed.** Found by a tester of the fix of [bug 476](bug-476-a-waiting-cell-of-old-copies.md), in a review made within the project, apart from the code, on real processes.
A cell came back from backups that were older than its replica, which was down. The relay and the librarian ran with the newer roster, but after 60 s the servers still lacked it, and new devices got replaced bytes.

**Cause.** Nodes ask only the servers of their own roster for a newer one, and all of those were old. From a librarian a server took only a published head, and one that is blocked from its start has none.

**Fix.** A cell that starts all at once already asks every librarian for its status. It now takes the roster of one that has a newer, and so waits for the replica as in [bug 14](bug-14-replica-from-old-copies.md).

**What is open.** If no librarian of the old roster is in reach at that start, the servers become ready and stay so. They also shut the replica out until they are given the roster.
A fix for the rest has not been tried: a running server would have to take rosters from librarians and relays, and go back to `starting`
when a roster lists a cell that it has not heard from. It must not do so when a replica is merely added, and its disk does not tell the two apart.

**Tests.** In `old_copies.rs`, `a_cell_from_before_its_replica_was_added_hears_of_that_from_a_librarian_and_waits` fails without the fix. `known_bug_512_…` shows the rest, and is expected to fail.

**Cost.** One more call at such a start, if a librarian has a newer roster. One that then keeps silent holds the start up until that call times out.
