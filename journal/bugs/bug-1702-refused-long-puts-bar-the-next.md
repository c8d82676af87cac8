# Bug 1702: long puts that were turned down barred their writer's next for ten minutes

**Fixed.** Found by a test of the storage, made within the project. After 512 chunks of writes that failed their conditions, a plain long put was told that too many uploads are unfinished. Eight such writers would have barred everybody.

**Cause.** Servers freed an upload's chunks only at its commit, at a purge, or after ten minutes.

**Fix.** At a writer's limit a server drops that writer's stalest upload, and at its own limit anybody's. It drops none that has had a piece within the last second, or that a purge is waiting for.

**Rejected.** Telling the servers of a refusal. That would miss the uploads of a writer that was killed.

**Tests.** The case 1702, and `a_writer_at_its_limit_loses_its_own_stalest_upload_but_none_that_goes_on`. The simulation's `a_writer_who_finishes_no_upload_…` waited for the very refusal. It now counts the pieces on disk, and checks that another writer's older upload stays.

**Cost.** At those limits, a slow upload may have to send its chunks again. The dropped pieces stay on disk for a few seconds beyond the limit.
