# Bug 1321: after a restore and a declared loss, a device kept given-up keys

**Fixed.** Found by a review of the fix for [bug 1065](bug-1065-the-same-keys-twice.md), made within the project, on real processes. No release had it.
Nodes and the tenant's folder went back to one backup, and the keys had been turned since. On a device that had that turn, `ls` left out all that was written after the loss, with exit code 0, and `get` called it damaged.

**Cause.** The loss begins an era with a random secret, under a roster's version that the lost turn had used too. A device tells keys by that number alone.

**Fix.** `declare-loss` skips at least 10,000 versions, whatever the folder has signed since its restore, as for [bug 1322](bug-1322-one-reader-stopped-a-restored-library.md). So its keys are newer than any device's.

**Test.** The case 1321, also with `signed`.
