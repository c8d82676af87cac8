# Bug 01: a commit that landed late destroyed documents that were on all 40 disks

**Fixed.** A commit was staged, and its head held up by the register, a paused librarian or a partition. Meanwhile 17 disks were replaced, one at a time and by the guide.
When the head came, the new stripe was on 23 disks and the servers removed the old one. No retrieval worked again. A checkpoint that was named late lost the catalog likewise.

**Cause.** A replaced disk called itself ready without what was staged. The librarian published whatever the register held. Servers removed on the head's word ([bug 2](bug-02-removal-on-a-timer.md)).

**Fix.** [The protocol](../../docs/protocol.md#what-a-server-keeps) has the rules.
- A server that starts takes up the commits that its peers have staged, and goes on trying until it has them or 17 deny having them (`holdings.rs`).
- A librarian asks who holds a commit that it has not just staged, and stages it again or refuses to publish it (`restage.rs`).
- Servers build a checkpoint again if it is named and nobody has it. A librarian that cannot get it begins from the one before.

**What failed.** A check in the librarian alone: a head can be held up after any check, and servers spread it themselves. A review made within the project, apart from the code, broke that in three ways,
which are now stories. Its sketch for the servers tried only once to take up a commit or to build a checkpoint, and took a peer that was still loading for one that had nothing staged.

**Tests.** The stories of `late_heads.rs`, all seen to fail without the fix, and the seeds of `attrition.rs`, of which 3 of the first 8 fail with the evidence, the taking up and the staging again switched off.
On real processes the first case, with disks replaced one at a time, now loses 0 of 47 documents, and retrievals work. Its other schedule, a power cut after the swap, could no longer set its scene even before this fix,
since a librarian repeats a swap only while it reaches the servers. With the register set by hand instead, the commit is on 23 disks and is not published: 0 of 47 are lost, and retrievals work.

**Cost.** The request `GetHoldings` (part of version 3). A server is ready one round of calls later, or 2 s later if something is staged and a peer is silent. A takeover takes one more round of calls.
If more disks than the code can spare lose a staged commit *at once*, that commit is lost. Writes then stop until an operator [recovers the register](../../docs/register.md#recover-the-register), or, if its head was already out,
retrievals stop as for any lost stripe. What it was to replace stays on disk.

**Tried again.** A review made within the project, apart from the code, read the taking up of staged commits for a start that races a commit or a head, for liars and for replicas, and ran the stories. It found no way to lose an acknowledged write.
