# Bug 1462: a purge that was made while the library had gone back was undone by the next `sync`

**Partly fixed.** Found by a test of the operator's tools, made within the project: upgrade, sync, go back to `28db192e`, purge, upgrade and sync.

**Cause.** The archive says once and for all that its marks are complete. The earlier release carries that along, and purges without a mark.

**Fix.** At the first folder after a start, a librarian looks over the log's last 16 volumes for up to 2 s. If one has an unmarked purge, its commit says so, and both librarians read the whole log.
Marking just what it saw would fail with three librarians, who may have looked over different volumes.

**Tests.** Those of `archiving/purges.rs` and `unmarked.rs` cover the parts. The whole story was run by hand, since no test builds `28db192e`.

**What is left.** A purge is missed if it lies further back, as after an import of about 100,000 documents, or until the next start if its volume could not be read in that time. To read the whole log at every start would cost gigabytes.

**Considered, and not built.** The marks could count as complete only under a roster that `28db192e` cannot read. That closes it, but until the tenant's next roster every start of a librarian would refuse folders while it reads the log, and one lost volume would stop them.
Reading on beside the commits refuses nothing, but misses the `sync` that comes first.
