# Bug 14: a replica that came back from old copies answered with replaced bytes

**Fixed.** With the other replica out of reach, a cell whose disks were all restored from copies served the old snapshot, with no error.

**Cause.** A starting server took the word of its own cell alone, and an idle librarian never publishes again.

**The first fix.** Unless 21 of its cell are already running, a starting server also asks every librarian and up to 4 siblings before it answers anyone. Afterwards the servers take turns to ask a librarian,
4 times a second in all. A cell that so learns of a newer head refuses until it has that snapshot. Only a librarian that has *published* beyond the server's head counts, since one that has merely signed may hold a head
that a recovered register has forgotten. That left the cell that reaches nobody. Its disks and messages are exactly those of a cell that had a power cut after the other site was lost, so the two must be treated alike, and both answered.

**The second fix.** Now both wait. Such a server stays `starting` until it has the head of a sibling that runs, or of every other replica of its slice, even one that is starting or empty
([`replicas.rs`](../../crates/server/src/currency.rs)). For a silent sibling it asks 21 of that cell. `status` names the cell that it waits for. The way out is the tenant's word that the other cell is lost:
`publish --gone` now retires one while the cell that is left is still waiting. With a whole cell out, more than 6 servers are down, so promise 3 allows the refusal.

That left out the cells of other slices, which [now count too](bug-421-a-slice-from-old-copies.md).

**What no fix can reach.** If *every* cell is from copies or empty, and no librarian, relay or device remembers more, the newer writes have left no trace. The same goes for copies so old that their roster lists no other replica, until a newer roster reaches them.

**Tests.** In `old_copies.rs`, `a_replica_from_old_copies_that_reaches_nobody_…` was the test that was expected to fail. It and `two_replicas_from_old_copies_…` fail without the second fix, as the first two stories did without the first.
Three more show that a power cut, 6 down in every cell, and a retirement all end the wait. `a_lost_cell_can_be_retired_while_…` is for `publish`, and `a_replica_that_starts_alone_…` goes that way out on real processes. In the first case, on real processes, no retrieval gives the replaced bytes.

**Cost.** Availability. If one replica is out of reach and the others then start all at once, reads are refused until it is back or retired. They used to be answered. A cell that keeps 21 servers running is not affected, nor is a library without replicas.
The audit's scenarios with many replicas had one cell start alone, to show that its 34 servers hold everything. They now start the others too, with empty disks.
A cell that starts all at once takes up to 1.4 s longer if a librarian or a sibling is silent.

**Not taken.** Asking from every server every 10 s made a librarian's idle work grow with the number of cells. A librarian's word cannot end the wait, since its register may be from the same backup.
Telling a copy by its files' inodes would miss a snapshot of the whole disk.

**Tried again.** Another tester, in a review made within the project, apart from the code, tried to break this on real processes. It held with replicas. With slices it found bug 421.
