# Bug 1320: `--readmit` let in somebody who was revoked before the backup

**Partly fixed.** Found by a review of the fix for [bug 1063](bug-1063-a-new-root-let-leavers-back-in.md), made within the project, on real processes.
A first `replace-root --stolen` kept the tenant's own revocation. After a new backup and a second theft, `--readmit` undid it, and named nobody.

**Cause.** So that the command can be repeated with `--readmit`, the folder notes the revocations that it took over. That list only grew, and every backup carried it.

**Fix.** The list counts only in the very folder that made it, and only while there is no further unknown roster. Any other change of key empties it. Whoever is let in by it is named.

**Test.** The case 1320.

**What remains.** If the second thief has published nothing and the tenant still has its own folder, `--readmit` cannot be told from a repeat of the first command. It then lets those people in, and names them.
