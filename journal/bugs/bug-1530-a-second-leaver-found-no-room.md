# Bug 1530: a second leaver's documents find no room

**Open.** Found by a check of the fix for [bug 1451](bug-1451-a-revocation-filled-the-archive.md), made within the project. With long documents of 56% of the archive's room, the second revocation filled it to 88% and exited with 4. One document stayed open to her.

**Cause.** The version that the first reseal kept counts as one that may share the document's row, so another must be kept. The archive's list does not say in which row a version lies.

**Not tried.** A version that has a row of its own, by `kept_by`, need not count.

**Test.** The case 1530 shows it.
