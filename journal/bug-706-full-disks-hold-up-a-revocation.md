# Bug 706: while the servers' disks are full, a revoked key goes on reading

**Partly fixed.** Found by a tester, in a review made within the project, apart from the code, on real processes.
With all 40 disks filled by another file, `revoke` ended with 4, and the revoked admin could still `get` and `export`. The revocation took hold once there was room.
Meanwhile `status` said that retrievals were refused, though they worked.

**Cause.** A server adopts a roster only once it is stored, since the tenant relies on what it has said under one, also after a restart ([bug 540](README.md#bugs)). And `status` counted a server that its disk blocks as one that answers nothing.

**The fix.** A server keeps in memory the newest roster that it could not store, and denies the callers whose keys that revokes, or whose credentials it no longer honours. It does not claim that version or pass it on, so `revoke` still ends with 4.
To the rest of the library that is no more than a cut link. It is not done to servers, which take a denial to mean that a roster without them is stored.
Where blocked servers would make up the number, `status` and `doctor` try a retrieval of a fixed name, and say what came of it.

**Tests.** In `revocation.rs`, `servers_with_full_disks_shut_out_whoever_is_revoked_…` and `the_status_says_whether_retrievals_work_…` failed without the fix. A replaced root key has no test here.
The first takes the place of a test that was expected to fail, which looked into the roster in use, and not at who is let in.
On real processes with 40 full disks, the revoked admin now gets exit code 6 and cannot export, others read, and `status` says that only writes are refused.

**What is open.** A server that restarts before there is room forgets it, until `revoke` is repeated or it hears a librarian that has the roster. `known_bug_706_they_still_do_after_a_restart` shows that.
Room kept in reserve for the roster might close that on some file systems, and was not tried. A revoked server's key is let in until the roster is stored. The room's count of servers that are up still leaves out the blocked.

**Cost.** One more lock at each request. In such an outage `status` makes a retrieval, and takes up to 4.4 s longer if that fails. No format or message changes.
