# Bug 1337: a backup came back without a redacted copy, with exit code 0

**Fixed.** Found by a check of the uploads' fixes, made within the project. It came with the fix of [bug 1054](bug-1054-a-sync-undid-a-purge.md).

**How it showed.** A redacted copy was stored under a purged name, and exported. `put` of that export left it out, and succeeded.

**The cause.** To be left out as purged was never a failure, though every other document of an export's index that is not stored is one.

**The fix.** For an export's document it is a failure, with exit code 2. The message says to put that file by itself.

**The test.** `1337-backup-comes-back-without-a-redacted-copy.py`.

**The cost.** That second command. A mark does not say when the purge was, so an export from after it cannot be told from one that has the purged document.
