# Bug 1881: every purge fails for `shards` that were deleted where the server cannot look

**Open.** Found by a check of the fix for [bug 1743](bug-1743-a-purge-passed-over-shards-that-it-could-not-see.md), made within the project. It came with that fix. No release had it. The purge exits with 4 until each such operator deletes the file `founded-from`, as it says.

**Cause.** In root's home, a server gets the same error for a folder that is there and for one that is gone.

**Why that fix stays.** Without it a purge exits with 0 while the document is whole in those folders.

**Not tried.** The log could show that a document came after the founding, as it does for a migration's copies.

**Test.** The case 1881 shows it.
