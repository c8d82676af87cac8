# Bug 2250: a declared loss revives a purged document

**Open.** Found by a review of the operators' tools, made within the project. A purge exited with 0. The servers went back to backups from before it, and after `declare-loss` every reader got the document. No command spoke of purges.

**Cause.** Only the log records a purge, and the loss gives up that part of the log.

**No fix was tried.** The record would have to outlive the servers' disks, in the tenant's folder or on the admin's device, without showing the name there. The guide now says to repeat purges, which is no fix.

**Test.** The case 2250 shows it.
