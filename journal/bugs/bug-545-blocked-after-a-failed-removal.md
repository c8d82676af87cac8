# Bug 545: a server stayed `blocked` long after it could remove files again

**Fixed.** Found by a tester of the core on real processes, in a review made within the project, apart from the code.

**How it showed.** For 6 s seven servers could not remove files. If nobody wrote, they stayed `blocked` afterwards, and `status` reported an outage.

**Cause.** Only a write that succeeded ended a disk's trouble. In an idle library the next comes when the scrub has been round the shard, which can take an hour.

**Fix.** A removal that succeeds ends the trouble of one that failed. That of a failed write is kept apart, and stays.

**Test.** `a_server_is_ready_as_soon_as_it_can_remove_files_again` failed without the fix. The first case passes.

**Cost.** None is known.
