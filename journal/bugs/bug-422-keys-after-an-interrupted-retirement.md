# Bug 422: after an interrupted retirement, the cell that stayed lost its sealing keys

**Fixed.** Found by a tester of earlier fixes on real processes, in a review made within the project, apart from the code.

**How it showed.** `tenant publish` was killed once the retiring cell had its notice. When the keys expired, or at a restart, every server of the other cell was `starting` for good. `publish` then refused to go on,
and after a power cut no read worked, with all 80 servers up.

**Cause.** A server with the notice has other siblings than before, so it replied to `GetOpeningKeys` with no keys. Its sibling, still on the old roster, took that for success and never made its own.

**Fix.** A server that its roster does not list refuses that request. It also makes no more keys, which it did where one cell was left, and which would compete with its sibling's.

**Test.** `the_cell_that_stays_has_keys_though_only_the_other_has_heard_that_it_retires`, with and without a power cut. It failed without the fix.
In the first case, on real processes with a power cut, reads and `publish` succeeded.

**Cost.** None is known.

**Tried again.** Another tester, in a review made within the project, apart from the code, tried to break this on real processes. It held, also with 2 slices, 3 cells and a power cut.
