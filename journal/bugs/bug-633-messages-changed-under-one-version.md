# Bug 633: messages changed, and the wire version did not

**Fixed.** Found by a tester of the operators' tools, in a review made within the project, apart from the code, on real processes.
An upgrade by the guide from `91614a8` stopped all writes and then all reads. Both programs had wire version 3, could not read each other's `Status`, and called it damaged. Nothing was lost.

**Cause.** Our own fixes added a field to `Status` and one to `Held`. We noted that in the changelog, and left the number, against the rule of [bug 42](bug-42-formats-under-the-same-numbers.md).

**Fix.** The wire version is 4. The two programs now refuse each other, and say which must upgrade. Version 3 is not kept, since it was never released, and the new fields guard against lost writes.

**Test.** `a_caller_of_version_3_is_told_that_it_must_upgrade`, in `crates/net`, fails if the version is put back to 3. The tests that name a version, and the planted later releases, have each gone up by one.

**Cost.** Whoever runs a build with version 3 must upgrade all nodes, the page and the readers together. The data stays as it is.

**Version 5.** A later fix of [bug 493](bug-493-a-fork-behind-the-oldest-manifest.md) changed the manifests, and that of bug 572 who may send `GetHoldings`. So the number went up again, at the same cost, and `a_caller_of_version_4_…` holds it.
