# Bug 1321: after a restore and a declared loss, a device kept given-up keys

**Partly fixed.** Found by a review of the fix for [bug 1065](bug-1065-the-same-keys-twice.md), made within the project, on real processes. No release had it.
Nodes and the tenant's folder went back to one backup, and the keys had been turned since. On a device that had that turn, `ls` left out all that was written after the loss, with exit code 0, and `get` called it damaged.

**Cause.** The loss begins an era with a random secret, under a roster's version that the lost turn had used too. A device tells keys by that number alone.

**Fix.** `declare-loss` from a restored folder skips 10,000 versions, as for [bug 1322](bug-1322-one-reader-stopped-a-restored-library.md). So its keys are newer than any device's.

**Test.** The case 1321.

**What remains.** Once the restored folder has signed another roster, it no longer knows that it is a copy, and skips nothing. A device should also check its ring against the roster's checks,
in a time that does not depend on its collections. That has not been tried.
