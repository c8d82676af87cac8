# Bug 475: one lost volume kept `publish --gone` from ending an outage

**Fixed.** Found by a tester of the fix of [bug 474](bug-474-retiring-for-an-unfilled-cell.md), in a review made within the project, apart from the code, on real processes. That fix brought it in. After a power cut one replica was lost, and 17 servers of the other lacked only their volumes of the archive.
They waited for the lost cell, which could not be retired, so no document could be read.

**Cause.** The refusal had no way past it, and `give-up` needs a cell that runs.

**Fix.** The refusal says what is at stake, and names `publish --gone --accept-losses`, which goes ahead.

**Test.** `a_lost_cell_is_retired_for_one_of_old_copies_only_if_the_tenant_accepts_the_loss`. In the first case the new flag now publishes, and reads work.

**Cost.** One more flag. It does not list what would be lost: `give-up` does that afterwards.

**Tried again.** Another tester, in a review made within the project, apart from the code, tried the last fix on real processes. The flag and then `give-up` restored service in 4 of 4 cases. After 5 power cuts under load it was not needed.
