# Bug 1160: with three librarians, deleting many documents failed

**Fixed.** Found by a review of the storage, made within the project. `sync --delete` of 3,600 documents exited with 7, with every node up.

**Cause.** Deletions leave stripes sparse, and the idle librarians tidied them back to back. Their small commits beat the large one that had the writes, whose writers were sent on until they gave up.

**Fix.** A librarian with no writes leaves the housekeeping to the one that is committing. It stands back for 5 s after a colleague's commit, and for up to 20 s while writes that it has countersigned are staged.
So at most one librarian tidies, and a writer who is sent on finds it.

**Test.** The case 1160.

**Cost.** If the committing librarian dies, tidying and erasing pause for that long.
