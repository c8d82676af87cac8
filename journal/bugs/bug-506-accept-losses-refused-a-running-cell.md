# Bug 506: `--accept-losses` did not retire a lost cell for one that runs and lacks something

**Fixed.** The rest of [bug 475](bug-475-no-way-to-retire-a-lost-cell.md). Found by a tester of the operator's tools, in a review made within the project, apart from the code, on real processes.
One replica was lost, and 17 servers of the other had lost their volumes or their disks. `publish` refused with every flag, and `give-up` needs the word of each replica.

**Cause.** The flag only skipped the questions to a cell that waits.

**Fix.** With it, any 24 servers that have a head for their cell will do, if the retiring cell is lost.

**Test.** `a_tenant_who_accepts_losses_retires_a_lost_cell_for_one_that_runs_and_lacks_a_stripe`, which fails without the fix. In both first cases the flag and `give-up` now restore writes.

**Cost.** None without the flag.
