# Bug 1336: a misspelled purge keeps that name out of every folder and table

**Open.** Found by a check of the uploads' fixes, made within the project. It came with the fix of [bug 1054](bug-1054-a-sync-undid-a-purge.md).

**How it shows.** `purge` says that nothing was purged. A later file of that name is named and left out by `sync`, which exits with 0.

**The cause.** The librarian marks every name that it is asked to purge.

**A fix** cannot just leave the mark out where the name has no document and no version: one whose versions have expired must still be kept from coming back. Only the log tells the two apart,
and the command reads that after the purge. None has been tried.

**The test.** `1336-purge-of-nothing-bars-a-name.py`, which is expected to fail.
