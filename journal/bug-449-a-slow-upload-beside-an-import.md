# Bug 449: a slow upload is refused while somebody imports small files

**Open.** The refusal is true, and nothing is lost. Found by a tester of the core, in a review made within the project, apart from the code, on real processes:
beside over 1,000 writes a second, 8 of 8 uploads of 4 MB at 8 Mbit/s were refused as expired. Without the import 4 of 4 were stored.

**Cause.** A write names a recent snapshot before its body is sent, and the librarian looks for its id in the commits since. The catalog has only the last 4,096 receipts. If more pass while the body is on its way,
the librarian cannot rule out that the write is a repeat. A second try would take as long.

**No fix has been built.** Receipts could be kept for as long as an upload may take, which is a minute. That makes a checkpoint over 1 MB larger during such an import, and needs an index of them.
A first try cannot simply skip the check: it may be held up, and arrive after a second try was applied and forgotten.

**Test.** `known_bug_449_a_slow_upload_is_stored_beside_an_import`, in the simulation, is expected to fail.
