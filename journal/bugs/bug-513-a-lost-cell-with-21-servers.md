# Bug 513: `--accept-losses` did not retire a lost cell of which 21 to 23 servers ran

**Fixed.** The rest of [bug 506](bug-506-accept-losses-refused-a-running-cell.md). Found by a tester of that fix, in a review made within the project, apart from the code, on real processes.
17 to 19 machines of one cell were gone, and 17 servers of the other had lost their volumes. `publish` and `give-up` both refused, so writes stayed stopped until the rest of the first cell was switched off.

**Cause.** A cell counted as lost with fewer than 21 servers running, but it is past repair with fewer than 24.

**Fix.** With `--gone`, it counts as lost with fewer than 24.

**Test.** `a_cell_counts_as_lost_when_too_few_of_it_run_to_rebuild_the_rest`, which fails without the fix.

**Cost.** `--gone` retires such a cell for 24 whole servers, where it took 34, as it does one with fewer running.
