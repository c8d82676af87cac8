# Bug 37: one forked server failed 40% of reads, and stopped writes and `recover-register`

**Fixed.** After the register was set back, one server took a head that the others never had. It knew that it was forked, and still showed that head, and one such reply spoils a quorum.

**Fix.** A server that meets a rival of its head asks its whole cell. If more than half have another head with that number, its own was never acknowledged, and it neither attests to it nor gives it in its status.
It then counts as one that is down, until it is restarted. That takes it a quarter of a second, in which a retrieval can still fail.

**What failed.** Withholding the head after 7 dissenters in a row, which is when `status` calls a server forked. With 10 neighbours astray the other 30 would do so too, and nobody could start again.

**Tests.** `one_server_with_a_head_that_lost_stops_neither_reads_nor_writes` is the first case. Without the fix 15 of its 40 reads failed, and now none does.
`the_smaller_side_of_a_fork_stands_aside_and_joins_the_other_at_a_restart` guards against the failed fix.

**Cost.** None outside a fork. An even fork still stops the library, and [destroys nothing](bug-02-removal-on-a-timer.md).

**Tried again.** A review made within the project, apart from the code, read it and ran the stories. An acknowledged head is on 34 servers, so 21 cannot outvote it unless 15 of those were put back from copies.
