# Bug 512: a cell from copies older than its replica answers with replaced bytes, though a librarian knows better

**Closed:** [a cell that starts all at once waits](../decisions/cold-starts.md) for the register, and the fixes below were deleted.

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

**The fourth fix.** A device whose own roster had the replica still took a pin from servers whose roster lacked it, and so did a relay for half a second after its start.
An attestation now counts only if it names a roster that has every cell of the caller's. Whoever collects a pin asks such a server again, and goes on to others. Both readers start afresh if a relay brings one.
A device does not offer its roster to the servers. Its profile may hold one that is filed and not in force, and that would retire servers which have not been told.

**The fifth fix.** The second had brought a new fault. If `publish` was interrupted before it had called 21 servers, the rest got the roster from their peers, as old copies would, and refused every read while the new cell was out of reach.
The command now first offers the servers the draft. None takes that, so it cannot spread, but it counts as the admin's word. Unless 21 of each cell have had it, nothing is filed. See also [bug 670](bug-670-publish-vouched-by-number.md).

**The sixth fix.** A tester of the fourth, in a review made within the project, apart from the code, added a replica while the servers' disks were full. Relays took the roster and servers could not, so every read through a relay was refused.
A server that is offered such a draft now stores its own roster again, and says so if it cannot. It then does not count among the 21. `a_server_that_could_not_store_a_new_cells_roster_…` was seen to fail without that.
[Bug 790](bug-790-room-for-the-wrong-roster.md) made that check stricter. Disks that fill just after it still stop those reads until there is room: see [bug 706](bug-706-full-disks-hold-up-a-revocation.md).

**What is left.** Until a librarian or a relay that the old roster lists is in reach with a newer one, the cell answers from its copies. Its disks and messages are those of a library that never had a replica
and has had a power cut, and that one must answer. It could wait for a librarian, but then no library could be read after a power cut until one was back, and that one may be from the same backup.
A device that knows of the replica takes no pin from it, but cannot make it wait. Nor is a writer's proof held to that rule, which matters only if the librarian and its register are from the backup too.

**Tests.** In `old_copies.rs`, `a_cell_from_before_its_replica_was_added_hears_of_that_…` fails without the first fix. Without the second, three fail: `…_stops_answering_when_a_librarian_starts`, which was
expected to fail, `…_when_a_relay_starts` and `…_waits_under_a_later_roster_…`. `a_cell_goes_on_answering_when_a_replica_is_added_…` shows that ordinary growth does not wait. `publishing_again_vouches_only_…`, among the tests of `publish`, fails without the third.
Without the fourth, `…_misleads_no_device_that_knows_of_that` and `a_relay_that_knows_of_a_replica_…` fail, and so does "a reader that knows of a replica…" in the TypeScript reader's `faults.test.ts`.
`devices_that_know_of_a_replica_are_served_while_it_is_being_added` shows ordinary growth. Without the fifth, `no_server_gets_a_roster_that_adds_a_cell_before_…` and `no_cell_is_added_unless_…` fail, among the tests of `publish`.
`…_is_interrupted`, which was expected to fail, now makes the command's new calls, and passes. `known_bug_512_…_while_it_is_alone` is expected to fail, and shows what is left.

**Cost.** One more call at such a start, if a librarian has a newer roster. One that then keeps silent holds the start up until that call times out.
A server that missed the tenant's calls when a cell was added attests to nothing until its sibling there, or 21 of its own cell, have replied. `publish` makes one more round of calls when it adds a cell.
A device that has such a roster before 21 servers of a cell do waits for them. That is a moment, also after a `publish` that was interrupted, since the fix of [bug 731](bug-731-a-roster-spread-too-slowly.md).
If no server got the roster, a profile or page that is made meanwhile reads nothing until `publish` is repeated. No format or message changes.
