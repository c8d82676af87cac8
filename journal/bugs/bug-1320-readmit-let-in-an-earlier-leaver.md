# Bug 1320: `--readmit` let in somebody who was revoked before the backup

**Fixed.** Found by a review of the fix for [bug 1063](bug-1063-a-new-root-let-leavers-back-in.md), made within the project, on real processes.
A first `replace-root --stolen` kept the tenant's own revocation. After a new backup and a second theft, `--readmit` undid it, and named nobody.

**Cause.** So that the command can be repeated with `--readmit`, the folder notes the revocations that it took over. That list only grew, and every backup carried it.

**Fix.** The list counts only in the very folder that made it, and only while there is no further unknown roster. Any other change of key empties it. Whoever is let in by it is named.
A second thief who has published nothing leaves no trace, so only the tenant can tell a new theft from second thoughts about the last. `--stolen --readmit` now always means the one, and `--readmit` alone the other.

**Tests.** The case 1320, and `what_is_said_of_a_second_thief_who_published_nothing_lets_no_earlier_leaver_in`.
