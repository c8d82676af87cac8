# Bug 1463: after the upgrade, a long log kept every folder out, and each try stopped all writes

**Fixed.** Found by a test of the operator's tools, made within the project. It came with the fix of [bug 1054](bug-1054-a-sync-undid-a-purge.md). With three librarians, 200 volumes and servers 200 ms away, writes waited for two minutes.

**Cause.** A log without marks was read inside the commit, a volume at a time. The second librarian could not do that within its time to sign, and each try began again.

**Fix.** A librarian that finds no marks reads the log in a task of its own, and keeps what it has found, also through a failure. A commit waits 2 s for that, and then turns down only the writes that need it. So does the commit after one that found no second signature.

**Tests.** That of `archiving/unmarked.rs`. The whole story was run by hand, since no test builds `28db192e`.

**Cost.** Until two librarians have read the log, folders and tables are refused, and told so. Until one has been stored, every start reads it again.
