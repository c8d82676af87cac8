# Bug 1450: one `get` stopped a library that was restored to before a change of root key

**Partly fixed.** Found by a review of the tenant's tools, made within the project, on real processes. It is [bug 1322](bug-1322-one-reader-stopped-a-restored-library.md) with a `replace-root` among the lost rosters.
Once the tenant had repeated that, a device showed the servers a given-up head, and all reads and writes stopped.

**Cause.** A new root key begins a million versions on, beyond what the loss had skipped, and the second change used the versions of the first.

**Fix.** A new root key leaves out as many versions as the one before had reached, in steps of 10,000, and a head that names one of those counts as lost.
Each loss adds a step. A fixed 10,000 was not enough: after an earlier loss the lost key and the new one skipped the same versions.

**What remains.** A device that knew the lost key takes no roster of the other, since it cannot tell that from a theft of the recovery keys. Its state folder must be removed, and a profile from the lost key issued again.
The steps end at half of a key's versions, which takes up to 50 losses. The two keys also meet if the lost rosters had themselves crossed into the next step, as by another loss.

**Tests.** The case `1450-one-reader-…`, also with `again`. `1450-a-device-…` is expected to fail.
