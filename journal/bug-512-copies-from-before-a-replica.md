# Bug 512: a cell from copies older than its replica answers with replaced bytes, though a librarian knows better

**Fixed in part.** Found by a tester of the fix of [bug 476](bug-476-a-waiting-cell-of-old-copies.md), in a review made within the project, apart from the code, on real processes.
A cell came back from backups that were older than its replica, which was down. The relay and the librarian ran with the newer roster, but after 60 s the servers still lacked it, and new devices got replaced bytes.

**Cause.** Nodes ask only the servers of their own roster for a newer one, and all of those were old. From a librarian a server took only a published head, and one that is blocked from its start has none.

**The first fix.** A cell that starts all at once already asks every librarian for its status. It now takes the roster of one that has a newer, and so waits for the replica as in [bug 14](bug-14-replica-from-old-copies.md).

That left the cell that starts before any librarian does. It became ready, stayed so, and shut the replica out.

**The second fix.** A running server takes a newer roster from the librarian that it asks in turn. A relay offers its own to a cell in which 21 servers are ready under a roster that lacks some cell.
A server whose roster gains a cell goes back to `starting`, and attests to nothing, until it has made sure as at a start. Peers that do not know of every cell no longer count as running.
It does not wait if an admin, as which the tenant's command calls, offers it the very roster that adds the cell. So a `publish` that runs to its end stops no reads, even if the old cell cannot reach the new.

**The third fix.** A tester of the second, in a review made within the project, apart from the code, repeated `tenant publish` while such a cell was waiting. That released it, and new devices got replaced bytes.
The command now calls as an admin only those servers that have applied the newest snapshot of the added cell, leaving out the 4 highest claims. It calls the others as a reader, so they get the roster and wait.
Taking the call only when the roster is news would not do, since it is news to a cell that nobody has told yet. An admin who writes its own calls can still release a cell, as it can write old bytes back.

**What is left.** Until a librarian or a relay that the old roster lists is in reach with a newer one, the cell answers from its copies. Its disks and messages are those of a library that never had a replica
and has had a power cut, and that one must answer. It could wait for a librarian, but then no library could be read after a power cut until one was back, and that one may be from the same backup.
Two cases could be told, and are not: a device whose own roster has the replica accepts a pin from servers whose roster lacks it, and so does a relay for about half a second after its start. No fix for those has been tried.

**Tests.** In `old_copies.rs`, `a_cell_from_before_its_replica_was_added_hears_of_that_…` fails without the first fix. Without the second, three fail: `…_stops_answering_when_a_librarian_starts`, which was
expected to fail, `…_when_a_relay_starts` and `…_waits_under_a_later_roster_…`. `a_cell_goes_on_answering_when_a_replica_is_added_…` shows that ordinary growth does not wait. `publishing_again_vouches_only_…`, among the tests of `publish`, fails without the third.
Two tests `known_bug_512_…` are expected to fail: `…_while_it_is_alone` shows what is left, and `…_is_interrupted` the cost below.

**Cost.** One more call at such a start, if a librarian has a newer roster. One that then keeps silent holds the start up until that call times out.
A server that missed the tenant's call when a cell was added attests to nothing until its sibling there, or 21 of its own cell, have replied. So if `publish` is interrupted
before it has called 21, and the new cell is down or cut off from the old, the old one refuses every read although it is current. The second fix brought that, and it was kept because stale bytes are worse.
It lasts until the cells reach each other, `publish` is run again with the new cell up, or that is retired with `--gone`.
Two ways out were weighed and not built. The word of 5 peers is not enough, since 6 may have missed any write. A librarian's register may be from the same backup. No format or message changes.
