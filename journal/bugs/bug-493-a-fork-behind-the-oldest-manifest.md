# Bug 493: a device cannot notice a fork that lies behind the oldest manifest

**Closed** by [provable history](../decisions/provable-history.md), which replaced terms. `going_back.rs` among the operators' tests has both stories on real processes. What follows is from before.

**Partly fixed.**

**How it showed.** Found by a tester of the clients, in a review made within the project, apart from the code. A device read a corrected document. Every server and the register were then put back to an earlier backup,
and 30,000 files were imported before that device, or any other that knew better, came back. It then got the uncorrected document with exit 0, in both readers. After only six writes it reported the fork.

**Cause.** Servers keep manifests back to the fourth newest checkpoint. A reader that is further behind starts afresh from a checkpoint, and nothing ties that to older heads.
A device with no catalog, such as one that has only written, starts from the newest checkpoint, and one can be due after 128 changes.
The correction is by then on no disk, so what was missing is the error.

**The fix.** A librarian's first commit after each start begins a term, and every manifest lists the last 32. No librarian follows the register back, so the first commit after a rollback begins one.
A device notes the number and the term of the newest manifest that it has taken, in catching up or in a write's proof. A manifest that has another term for that number is a fork.
Later commits only add later terms and drop the first, so no snapshot can contradict one that it descends from. A revocation makes a device forget the note with its catalog. No message changes.

**Tests.** `old_copies::a_device_notices_a_fork_from_before_the_oldest_manifest`, the one after it for a writer, and "…once a checkpoint has passed its write" in [`rollback.test.ts`](../../web/reader/test/rollback.test.ts), for both readers. Each failed without the fix,
and each has a device that saw nothing after the backup, which is served. [The forks](../../docs/vectors/forks.json) have three more cases.

**Cost.** Each term adds 6 to 9 bytes to every manifest. A device writes one small file whenever it takes a newer manifest. Manifests from before have no terms and are read as they are, but earlier builds cannot read the new ones.
A device that has seen a lost snapshot used to be served again after four checkpoints. It now reports the fork until its folder is removed, within the limits below.

**Two faults of the fix.** Found by a tester, in a review made within the project, apart from the code, on real processes. Both are fixed.

- The TypeScript reader's note had no checksum, so one flipped bit made that device report a fork of an honest library for good. It now stores the value twice, and takes two that differ for no note.
- A device of either reader that had reported a fork got the older version after the 33rd start, since nothing kept what it had found. It now marks its note as contradicted, and then takes only manifests whose terms show that they hold that snapshot.
  So it is served again if the lost history comes back, as long as it returns within 32 starts of that. The cost is one more small file, which is looked for with each new manifest.

`a_fork_that_was_found_is_still_reported_…` in [`lineage.rs`](../../crates/client/src/network/lineage.rs) and three of `forks.test.ts` each failed without these.

**What we did not do.** A tree over all snapshots' hashes would not have the limit of 32 starts. But servers would have to keep it for good, heal it and prove from it, with new messages.
A term for each change of librarian would use up the list in seconds where two take turns. Refusing every reader that is too far behind would shut out each device that was merely switched off.

**A librarian that ran on** began no term, if it had been cut off from before the backup and saw none of what was lost. That is fixed. Each term now also says how many commits have followed its author's last,
and a device notes who committed its snapshot. A history in which that author had stopped earlier is a fork. No librarian follows the register back, but one that made a lost commit could go on once the new history had passed it.
So it takes another author's number whenever it starts afresh from a checkpoint, or does not find the commit of a swap whose outcome it never heard. Each of those counts as a start.
We did not begin a term at each reconnection: every outage would have used up one of the 32, and a swap that was held up would still have got through.
`old_copies::a_lost_write_is_noticed_though_…` and the one after it, `so_they_are_if_a_librarian_…` in `terms.rs` and "a fork is found that a librarian begins…" in `forks.test.ts` each failed without this.
It costs a manifest with two terms or more 1 to 5 bytes for each. Earlier manifests and notes are read as they are, but earlier builds cannot read the new manifests.

**The note is now synced,** in both readers, so a power cut does not lose it. That is one more synced write for each newer manifest that a device takes: up to two a second, if it follows a library that is being written.
`a_fork_behind_a_checkpoint_is_found_after_a_power_cut_…` and "the note of a term outlasts a power cut" failed without it. They stand in for the cut, and no real one was made.

**What is open: over 32 starts.** A fork is found only in the manifests that a reader fetches if librarians have started, and committed, over 32 times between the rollback and the first manifest after it that the device fetches.
Fewer will do if a librarian that ran on made the first commit, and the term of the lost snapshot's author has since left the list. A librarian whose memory was put back with the disks cannot be told from the one that went on.
The terms are then just those of a history that has lost nothing, so a device can only serve both or refuse both. A longer list moves the limit, at up to 14 bytes a term in every manifest, and no list of bounded length removes it.
That takes the tree above, which we have not built. `known_bug_493_a_fork_is_found_however_often_…` is expected to fail.

**What is open: faults use up terms too.** Found by a tester, in a review made within the project, apart from the code, on real processes. Wherever this entry says "start", an unanswered swap that another librarian then wins counts as one.
With two librarians and 40 such swaps there were 40 terms, where there had been 2. Both readers then gave the older version after a rollback, and a provisional write that was never lost had an unknown outcome.
Under 32 mixed faults there were 9 terms, where starts explain 5. The librarian cannot tell such a swap from one that it won, that another published, and that a rollback then undid: either way the register holds another's commit.
We keep the rule, since the old bug was worse. One cut-off librarian was enough for a lost write to be acknowledged and an older version served. This takes over 32 faults while a device is away, and reaches a limit that was there already.
A longer list would only move that limit, and changes the format, so we did not try it. `old_copies::known_bug_493_a_write_is_settled_however_many_swaps_…` is expected to fail.

**What is open: a revocation ends it.** The same tester showed that after any librarian is revoked, or the root key replaced, a device forgets the fork and gets the older version, even if it had reported it.
The TypeScript reader put its head aside too. It now keeps one that is not void, as the Rust reader does, and `revoked-after-rollback.test.ts` failed without that.
So a device whose head is still the lost one finds the fork until a checkpoint has passed it, at the price of [bug 661](bug-661-a-displaced-head-outlasts-a-revocation.md). `known_bug_493_a_fork_is_still_found_after_a_revocation` is expected to fail.

We tried keeping the note where no revoked key had a part in it. A thief then made a device refuse for good: it committed one manifest with the terms that a restored library would have, and an honest librarian went on from that.
The device had taken only what the honest one made and signed. `stolen_librarian::forged_terms_do_not_outlast_the_revocation` tells that story, and failed with the note kept, so we undid it.
No rule on the device can do better. Once the manifests between are gone, it is shown the same terms under the same signatures after a rollback as after such a theft, and a roster does not say whether a key was stolen.
If the revoked key signed the lost snapshot, as when the only librarian is replaced, that is also just what a forged head looks like. So either a rollback is forgotten, or revoking does not end a thief's harm.
We chose the first, since it needs a use of backups that the guide warns against. Only the tenant knows which it was, and rosters have no field for its word.
