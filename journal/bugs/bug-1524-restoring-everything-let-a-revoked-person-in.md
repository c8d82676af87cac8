# Bug 1524: restoring everything lets a revoked person in

**Open.** Found by a review of the tenant's tools, made within the project. Every node and the tenant's folder went back to a backup from before a revocation. After `declare-loss` she read again.

**Cause.** The revocation was in one roster, and no node or folder has that any more.

**Why no fix is possible there.** Their files are byte for byte those of a library in which she was never revoked, and there she must get in. One server that has kept its folder is enough, as the case's control shows.
Devices may have the lost roster too, but she can read before any of them has called.

**Test.** The case 1524 shows it.
