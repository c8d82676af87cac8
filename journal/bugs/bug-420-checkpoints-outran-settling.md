# Bug 420: beside a folder's upload, stored writes ended with an unknown outcome

**Fixed.** Found by a tester of the promises on real processes, in a review made within the project, apart from the code.

**How it showed.** With everything up, in a library of some thousand documents and with `settling_ms` at 5000, 9 of 9 puts beside a folder's upload ended in "this snapshot is not in the servers' history". At 3000 it was 6 of 15, and at 1000 none of 40. Nothing was lost.

**Cause.** Servers keep manifests for three checkpoints before the newest, and a small library has one after every 128 names. So a snapshot's manifest was gone when its turn came to be settled.

**Fix.** A librarian names no checkpoint until the third before it was named longer ago than settling can take.

**Test.** `a_write_is_acknowledged_however_many_checkpoints_fall_due_while_it_settles` failed with that message without the fix.
In the first case, on real processes, all 18 puts then succeeded. In a run with the whole library on one core, 9 of 9 did, and 12 files of one folder were refused, which was not traced.

**Cost.** At most three checkpoints in `settling_ms` and 3.5 s, so a newcomer to a small library may fetch more manifests during an import.

**Tried again.** Another tester, in a review made within the project, apart from the code, tried to break this on real processes. It held under faults of librarians with 6 down, over 31 folders and 30 single writes.
