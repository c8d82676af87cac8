# Bug 1530: a second leaver's documents find no room

**Fixed, but for an archive that is really full.** Found by a check of the fix for [bug 1451](bug-1451-a-revocation-filled-the-archive.md), made within the project. With long documents of 56% of the archive's room, the second revocation filled it to 88% and exited with 4. One document stayed open to her.

**Cause.** The version that the first reseal kept counts as one that may share the document's row, so another must be kept. The archive's list does not say in which row a version lies.

**Fix.** Beyond half of the room, the librarian reads the name's earlier versions, and keeps another only if one of them has the document's very stub, cannot be read, or if they are over 32.

**Rejected.** Going by the rows' `kept_by`. After a `give-up` a row may be kept for another version than the one that lies in it.

**What is left.** If an earlier version does lie in the document's row, as after a `restore`, that row must stay and the document needs a second. Beyond nine tenths of the room that is refused, since a full archive stops every writer.
The other choice is to erase a version that was promised.

**Tests.** The case `1530-a-second-leaver-…` passes, and `1530-a-full-archive-…` shows what is left. **Cost.** Up to 32 readings of a volume for each long document, while the archive is over half full.
