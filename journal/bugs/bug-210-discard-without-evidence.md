# Bug 210: `node discard` deleted a replaced server's disk without knowing that the others were whole

**Fixed.** The guide says that the command refuses until 34 servers hold the documents. For a server that had left the roster it counted nothing. It went ahead if 21 servers
denied it, or if its own roster no longer listed it, and said "The other servers hold the documents".

**Cause.** It relied on the count that `tenant publish` had made. But `publish --gone` is content with 24, and disks may fail between the two commands. With 23 left, the replaced
disks are what can still save the library, and they were deleted. A review made within the project, apart from the code, found it.

**Fix.** It always counts: the server's own cell, or if it has left, any cell of the slice that its folder is marked with. The others tell a node that has left nothing, so `--ask` names
a node in service, such as its successor, in whose name they are asked.

**Test.** `a_replaced_servers_disk_is_kept_until_enough_others_are_seen_to_hold_the_documents`, in `crates/lanternfold/tests/operators/discarding.rs`. It fails with the program from before the fix.
The test of bug 4, which discards a retired cell, now passes `--ask`.

**Cost.** One more option. An operator who has no node left in service cannot use the command, and deletes the folder by hand once the tenant says so.

**Tried again.** A review made within the project, apart from the code, ran the test, and read the counting with a draft or an old roster at `--ask`, with `--copy`, with four liars and with many operators at once. That held. The command does not compare
the disk's snapshot with the others', so it is no guard for a cell that has come back from old copies ([bug 14](bug-14-replica-from-old-copies.md)).
