# Bug 1158: `status` and `doctor` allowed 6 more failures while long reads or writes were refused

**Fixed.** Found by reviews of the operator's tools and of disasters, made within the project. With one wide stripe lost, or 7 disks frozen, both exited with 0.

**Cause.** A server is ready once it has its shard, and only that state was counted. An idle server never wrote, so it could not know of a frozen disk.

**Fix.** A server's status says whether it lacks a piece of a row that queries cover. The commands and the metrics then count it as catching up, and report an outage if too few are left.
Every 10 s a server writes one byte to a file with no name. If that hangs, the server is blocked.

**What failed.** Counting the trial's errors too. Idle servers with full disks were then blocked, and with more of them than may fail, a long read on a slow line was refused although all answered.
The same with 7 frozen disks, or 7 full ones after a write, was [bug 1761](bug-1761-full-disks-refused-a-slow-read.md).

**Not chosen.** To change the server's own state would have relays report an outage of plain reads, which work.

**Tests.** The three cases `1158-…`, and `status_counts_no_server_that_lacks_a_row_which_queries_cover`.
The case with 12 empty disks gives them 90 s to rebuild, and gives no verdict if crowded cores do not manage that.

**Cost.** A byte in each status. A full or read-only disk still blocks its server only at the next write.
