# Bug 1176: a device is refused for good if every server has lost one tile

**The false reason is fixed, and the refusal stays.** Found by a review of the history's proofs, made within the project. The device was told that the servers had lost a snapshot, and to try again shortly.

**Cause.** A missing proof of ancestry was reported like a missing manifest.

**Fix.** The error names the cause, and both ways on: one copy of the file from any backup, or a fresh state folder on the tenant's word.

**Why the refusal stays.** The proof needs the hashes beside the device's mark, and once a checkpoint has passed them the tile is their only copy. Its root does not give them back.
A device that went on without a proof would also accept a history that was set back, from servers that merely withhold the tile.

**Tests.** `known_bug_1176_a_device_is_served_though_every_server_has_lost_a_tile` shows the refusal, in the simulation. The case 1176 checks its words. It needs 1,100 commits within five minutes, which a busy machine may not manage, so it cannot fail a run.
 **Cost.** None.
