# Bug 476: `publish --gone` retired the only whole cell for one of old copies

**Fixed.** Found by a tester of the fix of [bug 474](bug-474-retiring-for-an-unfilled-cell.md), in a review made within the project, apart from the code, on real processes. With 17 servers of the waiting cell back from old copies, the command exited with 0, and reads then failed for good.

**Cause.** Each server lists what it lacks of its own snapshot, and an old copy lacks nothing of that.

**Fix.** Only servers count that have the newest snapshot that 5 of them have.

**Test.** `a_lost_cell_is_retired_for_one_of_old_copies_only_if_the_tenant_accepts_the_loss`, which fails without the fix. The first case is now refused, and with 16 old copies it goes ahead.

**Cost.** If the power failed just as a head had reached between 5 and 23 servers, the command refuses although nothing would be lost, and takes [`--accept-losses`](bug-475-no-way-to-retire-a-lost-cell.md).

**Tried again.** Another tester, in a review made within the project, apart from the code, tried the last fix on real processes. It held with 17 and 35 old copies. With 36 or more
the command still exited with 0, and with 40 new devices then got replaced versions, although the librarian's register was current. The newest snapshot was taken from the waiting cell alone.

**What failed.** Counting the heads in the librarians' statuses. A librarian that is blocked from its start has signed none.

**The second fix.** A librarian's `Status` says what its register held when it last asked. The newest snapshot is the highest of those and of every valid head that any node shows.
A server that is one behind counts if it has that snapshot's manifest, since the power may have failed between the swap and the head. If no librarian shows a register or a head, no waiting server counts.

**Its tests** are `a_lost_replica_is_not_retired_for_one_that_has_come_back_whole_from_old_copies`, on real processes, and beside the command `a_lost_cell_is_not_retired_for_one_that_is_older_than_the_register`,
`a_lost_cell_is_not_retired_for_a_waiting_one_while_no_librarian_shows_its_register` and `one_valid_head_shows_that_a_waiting_cell_is_old_and_a_forged_one_does_not`. All four fail without it.
By hand, on real processes, 40, 36 and 17 old copies were refused, and 40 with no librarian. It went ahead and lost nothing with 16, with a commit that was only staged, and after 4 power cuts under load with 6 more servers down.
With two slices it refused a cell that lacked volumes, and `--accept-losses` and `give-up` restored service.

**Its cost.** A new field in `Status`. If the librarian or its register was lost with the cell, and the other cell waits, retiring takes `--accept-losses`: nobody can then tell that it is current.
If the register is an old copy as well, and no node has a later head, nothing shows the loss.
