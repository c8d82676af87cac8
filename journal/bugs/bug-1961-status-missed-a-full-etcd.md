# Bug 1961: `status` exited with 0 while a full etcd refused every write

**Fixed, where etcd tells the librarians' user.** Found by a test of the operator's tools, made within the project. All three librarians were `ready` until a write had failed.

**Cause.** An idle librarian only reads the register, and a full etcd can still be read.

**Fix.** Every 3 s a librarian asks etcd for its status, and calls itself `blocked` while that has the alarm `NOSPACE`. Only its status changes: it still tries each write.

**Test.** The case 1961, with etcd 3.4.23. **Limit.** A release that refuses that call to all but its root role is not asked again, and shows as before at the first write.
