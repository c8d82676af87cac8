# Bug 706: while the servers' disks are full, a revoked key goes on reading

**Open.** Found by a tester, in a review made within the project, apart from the code, on real processes.
With all 40 disks filled by another file, `revoke` ended with 4, and the revoked admin could still `get` and `export`. The revocation took hold once there was room.
Meanwhile `status` said that retrievals were refused, though they worked.

**Cause.** A server adopts a roster only once it is stored, since the tenant relies on what it has said under one, also after a restart ([bug 540](README.md#bugs)). And `status` counts a server that its disk blocks as one that answers nothing.

**No fix was tried.** One would keep room for the roster in reserve. Another would heed a roster's revocations in memory, without claiming its version.

**Test.** `known_bug_706_a_server_with_a_full_disk_heeds_a_revocation`, in `crates/operations`. The wrong words of `status` have none.
