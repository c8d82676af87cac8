# Bug 1308: after going back, the next migration was called a fork

**Partly fixed.** Found by a review of the operator's tools, made within the project, on real processes. A device read a migrated library, all nodes went back, the old library took a write, and it was migrated again.
The device then exited with 5 for good. Meanwhile its updated profile was of no use to the old program.

**Cause.** Both tries have one roster version and a snapshot 1, so the device compared them as one history. `profile update` kept no copy.

**Fix.** If a profile's migration keeps a later snapshot than the stored roster's, the device drops what it learned of the first try. A mark of that try's genesis counts as earlier, and any later one as a loss
that a person must accept. `profile update` keeps the old file, and the guide says how people go back.

**Test.** `a_device_that_read_a_migration_which_was_gone_back_from_reads_the_next`.

**What remains.** If the old library made no commit between the tries, they are the same library. A device that saw the first go beyond its genesis then reports that it went back, which is true, and only the tenant's word may release it.
The guide therefore has the tenant declare the loss, as the case 1308 does with `indexed`.
The state must be removed of a device which read the first try with a program that did not yet store its roster.

**Rejected.** A higher roster version for each try. The tenant's old folder does not know of the first, and `migrate node` goes by that version to see whether the folder lacked a roster.
