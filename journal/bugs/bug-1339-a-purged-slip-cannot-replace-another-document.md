# Bug 1339: once a standard slip is purged, `sync` replaces no other document with it

**Fixed.** Found by a check of the uploads' fixes, made within the project. It came with the fix of [bug 1054](bug-1054-a-sync-undid-a-purge.md).

**How it showed.** A filing's file was replaced by the slip "Sealed by order.", synced and purged. When another's was replaced by the same slip, `sync` left it out and exited with 0. Readers still got that filing.

**The cause.** A purge marks the last bytes that the name had, and leaving those out was never a failure.

**The fix.** The librarian refuses the file as a mistake if a document stays that it was to replace, and whose name nobody has purged. The message says to `put` it by itself.
To let such bytes through would publish a sealed file that was saved over another, and nothing tells that from a slip.

**The test.** `1339-a-purged-slip-cannot-replace-another-document.py`.

**The cost.** Until somebody has put that file or purged its name, `sync` fails, and deletes nothing.
