# Bug 493: a device cannot notice a fork that lies behind the oldest manifest

**Partly fixed.**

**How it showed.** Found by a tester of the clients, in a review made within the project, apart from the code. A device read a corrected document. Every server and the register were then put back to an earlier backup,
and 30,000 files were imported before that device, or any other that knew better, came back. It then got the uncorrected document with exit 0, in both readers. After only six writes it reported the fork.

**Cause.** Servers keep manifests back to the fourth newest checkpoint. A reader that is further behind starts afresh from a checkpoint, and nothing ties that to older heads.
A device with no catalog, such as one that has only written, starts from the newest checkpoint, and one can be due after 128 changes.
The correction is by then on no disk, so what was missing is the error.

**The fix.** A librarian's first commit after each start begins a [term](../crates/protocol/src/catalog/terms.rs), and every manifest lists the last 32. No librarian follows the register back, so the first commit after a rollback begins one.
A device notes the number and the term of the newest manifest that it has taken, in catching up or in a write's proof. A manifest that has another term for that number is a fork.
Later commits only add later terms and drop the first, so no snapshot can contradict one that it descends from. A revocation makes a device forget the note with its catalog. No message changes.

**Tests.** `old_copies::a_device_notices_a_fork_from_before_the_oldest_manifest`, the one after it for a writer, and "…once a checkpoint has passed its write" in [`rollback.test.ts`](../web/reader/test/rollback.test.ts), for both readers. Each failed without the fix,
and each has a device that saw nothing after the backup, which is served. [The forks](../docs/vectors/forks.json) have three more cases.

**Cost.** Each term adds 6 to 9 bytes to every manifest. A device writes one small file, unsynced, whenever it takes a newer manifest. Manifests from before have no terms and are read as they are, but earlier builds cannot read the new ones.
A device that has seen a lost snapshot used to be served again after four checkpoints. It now reports the fork until its folder is removed, within the limits below.

**Two faults of the fix.** Found by a tester, in a review made within the project, apart from the code, on real processes. Both are fixed.

- The TypeScript reader's note had no checksum, so one flipped bit made that device report a fork of an honest library for good. It now stores the value twice, and takes two that differ for no note.
- A device of either reader that had reported a fork got the older version after the 33rd start, since nothing kept what it had found. It now marks its note as contradicted, and then takes only manifests whose terms show that they hold that snapshot.
  So it is served again if the lost history comes back, as long as it returns within 32 starts of that. The cost is one more small file, which is looked for with each new manifest.

`a_fork_that_was_found_is_still_reported_…` in [`lineage.rs`](../crates/client/src/network/lineage.rs) and the last three of [`forks.test.ts`](../web/reader/test/forks.test.ts) each failed without these.

**What we did not do.** A tree over all snapshots' hashes would have neither of the first two limits below. But servers would have to keep it for good, heal it and prove from it, with new messages.
A term for each change of librarian would use up the list in seconds where two take turns. Refusing every reader that is too far behind would shut out each device that was merely switched off.

**Limits.** In these cases a fork is found only in the manifests that a reader fetches, as before. Each has a test, `known_bug_493_…` or `known_bug_561_…`, which is expected to fail.

- Librarians have started, and committed, over 32 times between the rollback and the first manifest after it that the device fetches.
- The first commit after the rollback is made by a librarian that has run since before the backup, and saw none of what was lost. The fork is then found only from the next term on.
- The device lost power just after it saw the first of the lost snapshots, since the note is not synced. A device that has taken no manifest with terms has no note.

**A revocation ends it.** The same tester showed that after any librarian is revoked, or the root key replaced, a device forgets the fork and gets the older version, even if it had reported it.
The TypeScript reader always does, since it puts its head aside too. The Rust reader keeps a head that is not void, and so forgets the fork only once a checkpoint has passed it. `known_bug_493_a_fork_is_still_found_after_a_revocation` is expected to fail.
We have tried no fix. Keeping the note is not safe: it may be of a thief's snapshot, or the endorsed history may go on from a manifest in which a thief has changed the terms. A thief could then make devices refuse the library for good, and revoking must end that.
A fix would have to keep a note only where it can tell that no revoked key had a part in it, and the note does not say who signed what.
