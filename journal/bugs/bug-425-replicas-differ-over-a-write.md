# Bug 425: with replicas and `settling_ms = 0`, two readers can differ over a write

**Closed:** there are no replicas to differ. See [One server for each share](../decisions/one-server-for-each-share.md).

**Open.** Found by a tester of the promises on real processes, in a review made within the project, apart from the code.

**How it shows.** Two sites, each with a replica, are cut apart between a commit's staging and its head. New devices that read in turn at the two sites get new, old, new, old.
The write is not acknowledged meanwhile, each answer is exact for its snapshot, and no device goes back. So the four promises hold, but the tenant's guide says that at 0 no two readers ever differ.

**Cause.** A pin asks one cell, and a retrieval makes only the servers that answer it store its head.

**What we tried.** At `settling_ms = 0` with replicas, a server held each query until it had heard that so many servers of every cell have its head that no pin can miss it. No reader needs to change for that.
Readers then no longer differed in the case above, because all four reads were refused. So were reads at a sound cell, 10 s after the other had died in the middle of a commit, and nothing but its return or retirement would end that.
Of the simulation's first 200 seeds, 5 had reads refused with a sound cell up. We took it out: it replaces a passing disagreement over a write that nobody has been told is stored with an outage of the whole library, just when a replica is needed.

**No fix can keep both promises.** They are that no two readers differ, and that any replica answers while the others are out. Take two sites, whose readers reach only their own.

1. A site cannot tell the other's death from a cut between them. So after a cut at any moment, both must answer.
2. Follow one write, a message at a time, and after each step ask what each site would answer if the cut came then. Before the write both give the old document. After its acknowledgment both must give the new.
3. A step happens at one site, so it changes only that site's answer. So after some step one site gives the new document, and the other the old.
4. Cut them apart there, and read first at the one and then at the other.

More rounds, leases and clocks only move that step. Any fix must have a sound site refuse reads for as long as the other is out, which breaks the third promise. A tenant who needs readers never to differ needs a library without replicas.

**Tests.** `known_bug_425_readers_of_two_replicas_do_not_differ_where_writes_do_not_settle` is expected to fail. `reads_go_on_when_a_replica_is_lost_between_a_commits_staging_and_its_head` is its other half, and failed with the attempt.
