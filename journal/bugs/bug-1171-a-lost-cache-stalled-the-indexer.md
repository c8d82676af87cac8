# Bug 1171: an emptied cache stalled the indexer for hours, and a removed one for good

**Fixed.** Reviews of large libraries, made within the project, found it.

**Cause.** A build ended at the first missing file, and the next update read only that document again. The folder was made only at the start.

**Fix.** After one loss the indexer checks every file before it relies on it, and so reads all that are lost in one update. Each part makes the folder again if it is gone.

**Cost.** From then until it restarts, the indexer reads each file of its cache twice for a build.

**Tests.** The two cases `1171-…`.
