# Bug 1450: one `get` stopped a library that was restored to before a change of root key

**Partly fixed.** Found by a review of the tenant's tools, made within the project, on real processes. It is [bug 1322](bug-1322-one-reader-stopped-a-restored-library.md) with a `replace-root` among the lost rosters.
Once the tenant had repeated that, a device showed the servers a given-up head, and all reads and writes stopped.

**Cause.** A new root key begins a million versions on, beyond what the loss had skipped, and the second change used the versions of the first.

**Fix.** After a loss, each new root key leaves out its first 10,000 versions, and a head that names one of those counts as lost.

**What remains.** A device that knew the lost key takes no roster of the other, since it cannot tell that from a theft of the recovery keys. Its state folder must be removed, and a profile from the lost key issued again.
If a loss had been declared before the backup too, the lost key and the new one skip the same versions, and the library still stops. A key could skip as many as the one before had reached. That has not been tried.

**Tests.** The case `1450-one-reader-…`. `1450-second-loss-…` shows what is left.
