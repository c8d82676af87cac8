# Bug 476: `publish --gone` retired the only whole cell for one of old copies

**Partly fixed.** Found by a tester of the fix of [bug 474](bug-474-retiring-for-an-unfilled-cell.md), in a review made within the project, apart from the code, on real processes. With 17 servers of the waiting cell back from old copies, the command exited with 0, and reads then failed for good.

**Cause.** Each server lists what it lacks of its own snapshot, and an old copy lacks nothing of that.

**Fix.** Only servers count that have the newest snapshot that 5 of them have.

**Test.** `a_lost_cell_is_retired_for_one_of_old_copies_only_if_the_tenant_accepts_the_loss`, which fails without the fix. The first case is now refused, and with 16 old copies it goes ahead.

**Cost.** If the power failed just as a head had reached between 5 and 23 servers, the command refuses although nothing would be lost, and takes [`--accept-losses`](bug-475-no-way-to-retire-a-lost-cell.md).

**Tried again.** Another tester, in a review made within the project, apart from the code, tried the last fix on real processes. It held with 17 and 35 old copies. **With 36 or more it is open:** the command exits with 0, and with 40 new devices then get replaced versions, although the librarian's register is current.
The newest snapshot is taken from the waiting cell alone. It should count the librarians' heads, and any validly signed one, now that `--accept-losses` gets past a liar. Counting the heads in the librarians' statuses was tried, and taken out again:
on real processes the case with 40 still went ahead, probably because a librarian that is blocked from its start shows no head. It must first show its register's, and the test's stand-in for it is too kind in that.
`known_bug_476_a_lost_cell_is_not_retired_for_one_that_is_older_than_the_register` is expected to fail.
