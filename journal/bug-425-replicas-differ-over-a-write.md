# Bug 425: with replicas and `settling_ms = 0`, two readers can differ over a write

**Open.** Found by a tester of the promises on real processes, in a review made within the project, apart from the code.

**How it shows.** Two sites, each with a replica, are cut apart between a commit's staging and its head. New devices that read in turn at the two sites get new, old, new, old.
The write is not acknowledged meanwhile, each answer is exact for its snapshot, and no device goes back. So the four promises hold, but the tenant's guide says that at 0 no two readers ever differ.

**Cause.** A pin asks one cell, and a retrieval makes only the servers that answer it store its head.

**Why it stays.** The cell that is cut off has a staged commit and no head, just as if the librarian had died before its swap, when reads must go on. So the other site would have to refuse:
a reader would use a head only once it is on a quorum of every cell. Reads at the librarian's own site would then stop for as long as the partition lasts, which is what replicas are there to prevent.
That takes a new step in both readers and in relays. It has not been tried.

**Test.** `known_bug_425_readers_of_two_replicas_do_not_differ_where_writes_do_not_settle`.
