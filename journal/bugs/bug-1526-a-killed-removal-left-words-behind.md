# Bug 1526: a killed removal left documents' words in the temporary folder

**Fixed.** Found by a test of the operator's tools, made within the project. The terminal was closed while the index was made anew. The indexer's cache stayed, and no purge reached it.

**Cause.** Only the command itself knew that folder. `purge` and `reseal` had one of the same kind.

**Fix.** Such a folder has a known prefix, and is claimed while in use. Whoever makes one first removes those that nobody claims, and so does the `tenant publish` that finishes the removal.

**Rejected.** Catching SIGHUP. It would defeat `nohup`, and would not help after SIGKILL.

**Test.** The case 1526.
