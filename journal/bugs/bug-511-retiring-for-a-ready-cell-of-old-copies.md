# Bug 511: `publish` retired the only current cell for one of old copies that said it was ready

**Fixed.** The rest of [bug 476](bug-476-a-waiting-cell-of-old-copies.md). Found by a tester of that fix, in a review made within the project, apart from the code, on real processes.
A cell came back from backups that were older than its replica, which was down. `publish --gone` retired the replica with exit 0, and acknowledged writes were lost.

**Cause.** The restored roster listed no other cell, so the servers waited for none and were `ready`. Only servers that wait were held against the register.

**Fix.** Whenever a cell retires, with or without `--gone`, a ready server counts only if it has the newest snapshot that a librarian shows, or is one behind and has its manifest.
One that seems behind is asked again, since commits may be under way. If no librarian shows anything, it counts only if its head was committed since the retiring cell was added.

**Tests.** `a_cell_is_not_retired_for_a_ready_one_that_is_older_than_the_register` and `a_cell_with_no_commit_since_the_lost_one_was_added_needs_a_librarians_word`. Both fail without the fix.

**Cost.** A replica that is lost before its first commit is retired only while a librarian runs, or with `--accept-losses`. While a register shows a snapshot that the servers never got, retiring any cell takes that flag.
If the register is from the same backups, nothing shows the loss.
