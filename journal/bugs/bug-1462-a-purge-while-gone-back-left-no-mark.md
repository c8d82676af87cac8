# Bug 1462: a purge that was made while the library had gone back was undone by the next `sync`

**Fixed.** Found by a test of the operator's tools, made within the project: upgrade, sync, go back to `28db192e`, purge, upgrade and sync.

**Cause.** The archive says once and for all that its marks are complete. The earlier release carries that along, and purges without a mark.

**Fix.** Each commit says anew that the marks are complete, by a splice that changes nothing. The earlier release takes such a manifest, and never makes one. So after any commit of its own, the librarians read the whole log once.

**What failed.** The first fix looked over the log's last 16 volumes after each start, for up to 2 s. It missed a purge that lay further back. It is gone, and so is the mark that said that there were no others.

**Rejected.** Counting the marks as complete only under a roster that `28db192e` cannot read. Until the tenant's next roster, every start of a librarian would refuse folders while it reads the log.

**Tests.** That of `archiving/purges.rs`, and the case 1462, which is run by hand since no test builds `28db192e`.

**Cost.** Five bytes in each manifest. After a second upgrade, as after the first, folders and tables are refused while a long log is read.
