# Bug 640: writes that the library had lost were settled

**Fixed,** in both readers. Found by a tester, in a review made within the project, apart from the code, on real processes.

**How it showed.** A writer was suspended between its provisional receipts and their settling. The library went back to a backup, and others wrote four times.
`lanternfold put` then said "Stored 1 document." and exited with 0, and `settle` succeeded. The next `get` gave no such document, or the earlier bytes.

**The cause.** Settling went by the snapshot's number alone, so any history that had got so far would do.

**The fix.** A client keeps the number and the [term](bug-493-a-fork-behind-the-oldest-manifest.md) of each provisional commit, until it is settled or a later one of its own shows that it comes after it.
After `Settle` it asks for the newest manifest, which must list the same terms for those numbers. If not, the outcome is unknown, and the message says to keep the copies.

**The second fix.** Another tester showed that `put` of a folder still exited with 0 if the library went back just after one of its settlings on the way. The Rust client now keeps a settled commit too,
until a later one of its own does not contradict it, and `put` also settles after a receipt with a lower number. `an_import_is_not_settled_if_…` fails without the first, and `a_receipt_after_a_settling_…` without the second, which [missed an equal number](bug-691-an-import-throttled-itself.md). The page settles each file for itself.

**What we did not do.** Proving the commit itself needs every manifest since, which servers keep only for four checkpoints. A long or suspended import would have ended in doubt with nothing lost.
Forgetting a lost commit once it is reported would let a second call, or the next file's, succeed.

**Tests.** `old_copies::provisional_writes_that_the_library_has_lost_…`, the one after it, where the manifests are gone, and "provisional writes that the library has lost…" in [`rollback.test.ts`](../../web/reader/test/rollback.test.ts). Each failed without the fix.
Each has a writer whose commit is in the backup, which is acknowledged, and one that writes on after the loss. `an_import_is_settled_however_often_…` has 34 starts of the librarian.

**Cost.** One more `GetProof`, with about two manifests, for each settling. No message changes. A client that has lost a provisional write settles nothing more: run the command again, or load the page again.
The outcome is also unknown if librarians start, and commit, 32 times between a receipt and that client's next receipt or settling. A swap that goes unanswered, and that another librarian wins, counts as a start (bug 493).

**The third fix.** Terms missed a rollback after which the first commit was made by a librarian that ran on, cut off, from before the backup. The newest manifest must now also not show that a commit's author had stopped before it.
Bug 493 has the fix, its cost and its limits. `old_copies::a_lost_write_is_noticed_though_…` and the one after it settled a lost write without it.
