# Bug 14: a replica that came back from old copies answered with replaced bytes

**Partly fixed.** With the other replica out of reach, a cell whose disks were all restored from copies served the old snapshot, with no error, although a librarian was up and knew better.

**Cause.** A starting server took the word of its own cell alone, and an idle librarian never publishes again.

**Fix.** Unless 21 of its cell are already running, a starting server also asks every librarian and up to 4 siblings before it answers anyone. Afterwards the servers take turns to ask a librarian,
4 times a second in all. A cell that so learns of a newer head refuses until it has that snapshot. Only a librarian that has *published* beyond the server's head counts, since one that has merely signed may hold a head
that a recovered register has forgotten.

**Still open.** If no librarian that has published since its own start, and no other replica, is in reach, the cell answers from the copies. Its disks and its messages are then exactly those of a cell that had a power cut
after the other site was lost, and that one must answer: it is what replicas are for, and the tenant needs it running to retire the lost cell. So refusing is no fix. It would take something outside the disks that cannot be set back.

**Tests.** The two stories of `old_copies.rs` were seen to fail without the fix. Its `known_bug_14_…` shows what is open. In the first case, on real processes, 0 of 4 retrievals now give the replaced bytes.

**Cost.** A cell that starts all at once takes up to 1.4 s longer if a librarian or a sibling is silent. Asking from every server every 10 s was tried, and made a librarian's idle work grow with the number of cells.
So did its looking at all servers whenever it is asked for its status, which it now omits if a server asks.

**Tried again.** A review made within the project, apart from the code, read it for a head that a liar or an unpublished commit could bring in, and ran the stories. It found nothing beyond what is open.
