# Bug 1744: an expired version stays whole in `data.before`

**Open.** Found by a test of the operator's tools, made within the project. `salvage` of the upgrade's copies gave a version whose time was up. The guide said that it was erased as by a purge, and now says what happens.

**Cause.** A server clears its copies only after a purge, as [bug 1070](bug-1070-a-purge-left-the-document-in-copies.md) chose.

**Not tried.** To clear them at each expiry too. In a busy library that would strip the copy within an hour of the upgrade, and empty the founding `shards`. It might be enough to remove the expired volumes alone, and those that they took in.

**Test.** The case 1744 shows it.
