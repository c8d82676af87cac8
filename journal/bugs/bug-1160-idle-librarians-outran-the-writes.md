# Bug 1160: with three librarians, deleting many documents failed

**Fixed.** Found by a review of the storage, made within the project. `sync --delete` of 3,600 documents exited with 7, with every node up.

**Cause.** Deletions leave stripes sparse, and the idle librarians tidied them back to back. Their small commits beat the large one that had the writes, whose writers were sent on until they gave up.

**Fix.** A librarian with no writes leaves the housekeeping to the one that is committing. It stands back for 5 s after a colleague's commit, and for up to 20 s while writes that it has countersigned are staged.
So at most one librarian tidies, and a writer who is sent on finds it.

**Test.** The case 1160.

**Cost.** If the committing librarian dies, tidying and erasing pause for that long.

**What is left.** A review made within the project ran all 44 nodes on one core of a busy machine. Two of three runs exited with 7, against none of three on four cores.
Starved nodes stay silent for longer than a link's 2 s, so librarians count too few servers, and proofs of receipts fail. Each such failure sends the writer to the next librarian, whose commits then compete with the first's until the writer's 12 s are over.
The errors and the librarians' logs show those silences. The competing is inferred from the writer's rule, and from refusals that say another librarian is committing.
