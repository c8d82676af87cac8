# Bug 504: a waiting cell with 33 sound disks could never be read, exported or healed

**Fixed.** Found by a tester of the operator's tools, in a review made within the project, apart from the code, on real processes. A power cut lost one replica and 7 disks of the other. No flag of `publish` would retire the lost cell.

**Cause.** The servers rebuild nothing until the lost cell is retired, and retiring it took 34 that had a head.

**Fix.** Where the retiring cell is lost and declared `--gone`, 24 suffice, as for replacing servers. They must still have every piece of the newest snapshot. Such a roster is in force once 24 of each cell have it.

**Test.** `a_lost_cell_is_retired_for_as_few_waiting_servers_as_can_rebuild_the_rest`, which fails without the fix. In the first case the export now works. With 7 empty disks the cell heals, and reads work.

**Cost.** `--gone` can leave a slice with no server to spare. Only a cell of which fewer than 21 answer is retired so.
