# Bug 540: a librarian or relay with a full disk never took a new roster

**Fixed.** Found by a tester of the core on real processes, in a review made within the project, apart from the code.

**How it showed.** After a revocation, the librarian went on taking the revoked writer's uploads. Behind such a relay every read of the TypeScript reader failed. Both said `ready`.
If 18 servers were then replaced and left running, that librarian acknowledged a write that only 22 of the present ones had, and all reads stopped.

**Cause.** A roster took effect only once it was stored, and the failure to store it was dropped.

**Fix.** A relay or librarian uses the roster at once, and tries every second to store it. Its log says that it was not stored, and so does a librarian's status. If it restarts before then, it is as one that was away during the revocation.
A server still stores first, since the tenant relies on what it has said under a roster. So a server with a full disk stays on the old one until it has room.

**What failed.** At first a relay's status told of it too. But any trouble of a ready relay means that its retrievals fail, so `status` reported an outage.

**Test.** `a_librarian_and_a_relay_with_full_disks_shut_out_whoever_is_revoked_and_store_that_later` failed without the fix. In both first cases the revoked writer is now shut out, and honest readers are answered.
After 18 are replaced, the write is on all 40.

**Cost.** `tenant publish` no longer warns of such a node, and of a relay only its log tells. Another tester moved a library to a new cell meanwhile, switched the old one off and restarted the relay.
It had the old roster, and was `blocked` until `tenant publish` was run again.
