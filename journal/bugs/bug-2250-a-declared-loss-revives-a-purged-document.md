# Bug 2250: a declared loss revives a purged document

**Fixed,** from the moment that the admin accepts the loss. Found by a review of the operators' tools, made within the project. A purge exited with 0. The servers went back to backups from before it, and after `declare-loss` every reader got the document. No command spoke of purges.

**Cause.** Only the log records a purge, and the loss gives up that part of the log.

**Fix.** The device that purges keeps a record, sealed for the staff: the name, and the marks that the purge left. It has seen the lost snapshot, so it reads nothing until `accept-loss` is run, and that command repeats each purge which the log no longer has.
The marks go with it, so a document that the backups never had stays out too, under any name. `declare-loss` says that this is due.

A purge cannot be undone, so a repeated one must not take a colleague's later work. It is a conditional write: if the name was written after the loss, the librarian applies it only if the name holds the purged bytes again. Otherwise the command names it and exits with 4.

| Considered | Why not |
| --- | --- |
| A record in the tenant's folder, or in the roster | An admin has neither that folder nor the root key |
| A record at librarians or relays | They keep nothing on disk, and are restored with the servers |
| Refuse all reads after a loss until an admin has spoken | Nothing that is left tells whether there was a purge, or whose. A library would stay closed for an admin who has left |

**Test.** The case 2250. It accepted a mere warning, and now requires that four kinds of document stay out, and that a redacted copy stays.

**What is left.** Until that command has run, the document can be read, and a folder can bring it back under another name. A purge whose device has lost its state folder, or that `ff512f66` made, has no record.
