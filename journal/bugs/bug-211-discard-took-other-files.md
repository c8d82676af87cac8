# Bug 211: `node discard` deleted whatever else was in a server's folder

**Fixed.** A relative of [bug 8](bug-08-another-librarys-folder.md). A server takes and marks any folder that has no shard directly in it, such as a librarian's, or one with other nodes'
folders below it. `node discard` found the mark, and deleted all of it, with those nodes' keys and shards.

**Fix.** It deletes only the files that a server writes, and its mark last. If the folder then cannot go, it says so.

**Test.** `nothing_but_the_servers_own_files_is_discarded`, in `crates/lanternfold/tests/operators/discarding.rs`. It fails with the program from before the fix.

**Cost.** None.

**Tried again.** A review made within the project, apart from the code, ran the test, and read what it does with links, a mounted disk, a running server and an interruption. That held.
