# Bug 1322: one `get` stopped a library that was restored with its tenant's folder

**Fixed.** Found by a review of the tenant's tools, made within the project, on real processes. Two rosters had been published since the backup. After `declare-loss` the library worked,
until a device showed the servers a given-up head. Then every read and write failed.

**Cause.** A loss gives up the heads that were committed under earlier versions of the roster than its own. The restored folder used a version again, so a lost head could have a later one.

**Fix.** `declare-loss` skips 10,000 versions, and ten times the root of the seconds since the folder's last roster. So a second use of one backup skips further than the first.
At first it skipped only if the folder looked like a copy. It no longer does once it has signed anything, nor in an image of a machine.

**Cost.** A root key has a million versions. A loss after a quiet year takes 66,000, and never more than a quarter of those that are left.

**Limit.** Between two uses of one backup, the skip must have grown by more than the rosters that were published. For a backup of a day that is 60 an hour, and for one of a year 3.
A folder that an earlier release signed with last has no date, and always skips 10,000.

**Test.** The case 1322, also with `signed` and `twice`.
