# Bug 1881: every purge fails for `shards` that were deleted where the server cannot look

**Fixed, but for what a server cannot know.** Found by a check of the fix for [bug 1743](bug-1743-a-purge-passed-over-shards-that-it-could-not-see.md), made within the project. It came with that fix. No release had it. Even the purge of a document that came later exited with 4.

**Cause.** In root's home, a server gets the same error for a folder that is there and for one that is gone.

**Fix.** Such a folder is treated like a migration's copy: it is passed over if the log shows that the document came after the founding.

**Limit.** For a document that the library began with, the purge exits with 4 until the operator deletes the file `founded-from`, as it says. Otherwise it would exit with 0 while the document may be whole there.

**Test.** The case 1881.
