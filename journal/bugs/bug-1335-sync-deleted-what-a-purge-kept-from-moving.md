# Bug 1335: `sync --delete` deleted a document whose file had moved to a purged name

**Fixed.** Found by a check of the uploads' fixes, made within the project. It came with the fix of [bug 1054](bug-1054-a-sync-undid-a-purge.md).

**How it showed.** A redacted copy's file was given the purged order's name. `sync` left that out, and deleted the copy under its old name.

**The cause.** A failure holds deletions back, but a file that is left out as purged is no failure.

**The fix.** `sync` keeps, and names, each document that has the length of such a file. One whose file was also edited is deleted, and can be restored.

**The test.** `1335-sync-deletes-what-a-purge-kept-from-moving.py`.

**The cost.** Another document of just that length stays until the purged file is out of the folder.
