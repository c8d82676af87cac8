# Bug 706: while the servers' disks are full, a revoked key goes on reading

**Closed:** [a cell that starts all at once waits](../decisions/cold-starts.md), a server takes the roster of those who tell it that it is current, and nodes pass on a roster that they could not store.

**Partly fixed.** Found by a tester, in a review made within the project, apart from the code, on real processes.
With all 40 disks filled by another file, `revoke` ended with 4, and the revoked admin could still `get` and `export`. The revocation took hold once there was room.
Meanwhile `status` said that retrievals were refused, though they worked.

**Cause.** A server adopts a roster only once it is stored, since the tenant relies on what it has said under one, also after a restart ([bug 540](bug-540-a-full-disk-kept-out-a-roster.md)). And `status` counted a server that its disk blocks as one that answers nothing.

**The fix.** A server keeps in memory the newest roster that it could not store, and denies the callers whose keys that revokes, or whose credentials it no longer honours. It does not claim that version or pass it on, so `revoke` still ends with 4.
To the rest of the library that is no more than a cut link. It is not done to servers, which take a denial to mean that a roster without them is stored.
Where blocked servers would make up the number, `status` and `doctor` try a retrieval of a fixed name, and say what came of it.

**Tests.** In `revocation.rs`, `servers_with_full_disks_shut_out_whoever_is_revoked_…` and `the_status_says_whether_retrievals_work_…` failed without the fix. That a replaced root key is denied meanwhile has no test here.
The first takes the place of a test that was expected to fail, which looked into the roster in use, and not at who is let in.
On real processes with 40 full disks, the revoked admin now gets exit code 6 and cannot export, others read, and `status` says that only writes are refused.

**Two faults of that fix.** A tester, in a review made within the project, apart from the code, found both on real processes.
A server forgot the roster in memory when it stored any other, even an older one, and so let the revoked key in again. Now it forgets it only if it can no longer follow the one in use.
And it never tried that roster again. After a `replace-root` that no node had stored, a tenant who went back to its backup was denied, and told to copy a `roster` file that no node had. Now a server tries to store it each time that it asks for news, so that advice works once there is room.
`storing_an_older_roster_undoes_no_revocation_…` and `servers_store_a_change_of_root_key_by_themselves_…` failed without these changes. On real processes the revoked key now stays out, and the tenant that follows the advice can replace its root key and publish.

**What is open.** A server that restarts before there is room forgets it, until `revoke` is repeated or it hears a librarian that has the roster. `known_bug_706_they_still_do_after_a_restart` shows that.
A relay that missed `revoke` serves the key until a server has room: servers pass on no roster that they have not stored, and a relay asks a librarian only if no server replies. The same tester found that, and `known_bug_706_a_relay_that_missed_the_revocation_…` shows it. Relays might ask a librarian now and then, which was not tried.
Room kept in reserve for the roster might close both on some file systems, and was not tried. A revoked server's key is let in until the roster is stored. The room's count of servers that are up still leaves out the blocked.

**Cost.** One more lock at each request. A server that holds such a roster checks it and tries to write it about once a second. So a roster whose `publish` ended with 4 takes effect by itself once there is room. In such an outage `status` makes a retrieval, and takes up to 4.4 s longer if that fails. No format or message changes.
