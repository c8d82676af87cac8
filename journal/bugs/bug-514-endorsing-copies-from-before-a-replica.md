# Bug 514: revoking a librarian endorsed copies that were older than the replica

**Fixed.** The rest of [bug 508](bug-508-a-revocation-endorsed-old-copies.md). Found by a tester of that fix, in a review made within the project, apart from the code, on real processes.
One cell came back from backups that were older than the other, which had 6 servers down and one empty disk. `tenant revoke` exited with 0, and the sound cell dropped acknowledged writes.

**Cause.** The restored servers knew of no other cell, so they ran without waiting, and their word alone counted.

**Fix.** A snapshot from before a cell was added is not endorsed while that cell is too few to speak and 5 of it name a later one. The refusal now says that `--accept-losses` drops writes.

**Test.** `no_snapshot_from_before_a_cell_was_added_is_endorsed_while_that_cell_names_a_later_one`, which fails without the fix.

**Cost.** In that case the second roster waits until 34 of the newer cell can speak. If fewer than 5 of it name a later snapshot, the old one is still endorsed, since so many may lie.
