# Bug 1336: a misspelled purge keeps that name out of every folder and table

**Fixed.** Found by a check of the uploads' fixes, made within the project. It came with the fix of [bug 1054](bug-1054-a-sync-undid-a-purge.md).

**How it showed.** `purge` said that nothing was purged. A later file of that name was left out by `sync`, which exited with 0.

**The cause.** The librarian marks every name that it is asked to purge, and the command read the log only afterwards.

**The fix.** If the name has neither a document nor a version, the command reads the log first, and sends nothing if that never had one. A name whose versions have expired is still marked, and so is one of which a damaged log cannot tell.
A librarian that takes marks from an earlier release's log passes over such misspellings too. To have it read the log at each purge would hold up every other write.

**The test.** `1336-purge-of-nothing-bars-a-name.py`.

**The cost.** The catalog is downloaded before the purge takes effect, and not after. `Admin::purge` in Rust marks whatever name it is given.
