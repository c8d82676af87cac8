# Bug 474: `publish --gone` retired a cell for one that did not hold the documents

**Fixed.** Suspected by a tester of the fixes to storage, in a review made within the project, apart from the code, and then shown on real processes. After a power cut one replica stayed down, and 17 servers of the other had no pieces.
`publish --gone` retired the only cell that had the documents, and reads failed.

**Cause.** A server that waits for another replica applies nothing, so its status lists no missing pieces. It was counted as whole.

**Fix.** Such a server now answers `GetLacking` from its disk. `publish --gone` asks that, and refuses unless 24 servers of the cell have each piece. The credential that the tenant makes for the occasion is therefore an admin's.

**Tests.** `a_lost_cell_is_not_retired_for_a_waiting_one_that_could_not_rebuild_its_pieces` for the command, and `servers_that_wait_for_another_replica_say_what_their_disks_lack` in the simulation.

**Cost.** One more round of calls.

The tests were seen to fail without the fix, and the first case now passes on real processes.

**Tried again.** Another tester, in a review made within the project, apart from the code, tried to break this on real processes. It found bugs [475](bug-475-no-way-to-retire-a-lost-cell.md) and [476](bug-476-a-waiting-cell-of-old-copies.md).
