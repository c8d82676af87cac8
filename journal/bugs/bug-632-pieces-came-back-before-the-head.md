# Bug 632: a server that had lost its files would not start while it was writing them back

**Fixed.** Found by a tester of the core, in a review made within the project, apart from the code, on real processes.
A running server's files were deleted. It began to write them back from memory, was restarted, and refused its own folder as perhaps another library's. Nothing was lost.

**Cause.** The scrub mends pieces first and the head last, an hour later for 4 GB. A folder with pieces and with neither a head nor a mark is refused.

**Fix.** When the scrub finds a file missing, it sees to the head first. The next start puts the mark back.
A second tester showed that volumes came back by another way, so their repair now does the same.

**Limit.** Files that go in the very moment after a start can leave only a checkpoint's, until the scrub comes 10 s later.

**Test.** `losses::a_running_server_that_loses_its_files_writes_its_head_back_first`, in the simulation, fails without the fix, and the one after it without the second.

**Cost.** One more small read for each missing file.
