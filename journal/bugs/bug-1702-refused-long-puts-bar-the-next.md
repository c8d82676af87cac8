# Bug 1702: long puts that were turned down bar their writer's next for ten minutes

**Open.** Found by a test of the storage, made within the project. After 512 chunks of writes that failed their conditions, a plain long put was told that too many uploads are unfinished.

**Cause.** Servers free an upload's chunks only at its commit, at a purge, or after ten minutes.

**Not tried, for want of time.** At a writer's limit they could drop that writer's stalest upload, since a client sends lost chunks again.

**Test.** The case 1702 shows it.
