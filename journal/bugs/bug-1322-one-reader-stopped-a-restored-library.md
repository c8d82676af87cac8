# Bug 1322: one `get` stopped a library that was restored with its tenant's folder

**Partly fixed.** Found by a review of the tenant's tools, made within the project, on real processes. Two rosters had been published since the backup. After `declare-loss` the library worked,
until a device showed the servers a given-up head. Then every read and write failed.

**Cause.** A loss gives up the heads that were committed under earlier versions of the roster than its own. The restored folder used a version again, so a lost head could have a later one.

**Fix.** `declare-loss` from a restored folder skips 10,000 versions.

**Cost.** A root key has a million versions, so it can skip 98 times. After that it skips none until it is replaced.

**Test.** The case 1322.

**What remains.** Once the restored folder has signed another roster, it no longer knows that it is a copy, and skips nothing. And two restores of one backup skip to the same version.
