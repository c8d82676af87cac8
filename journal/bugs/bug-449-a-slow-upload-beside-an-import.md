# Bug 449: a slow upload was refused while somebody imported small files

**Fixed.** The refusal was true, and nothing was lost. Found by a tester of the core, in a review made within the project, apart from the code, on real processes:
beside over 1,000 writes a second, 8 of 8 uploads of 4 MB at 8 Mbit/s were refused as expired. Without the import 4 of 4 were stored.

**Cause.** A write names a recent snapshot before its body is sent, and the librarian looks for its id in the commits since. The catalog has only the last 4,096 receipts. If more passed while the body was on its way,
the librarian could not rule out that the write was a repeat. A first try cannot simply skip the check: it may be held up, and arrive after a second try was applied and forgotten.

**Fix.** A librarian also keeps in memory the receipts of all the commits that it has followed in the last two minutes, up to 524,288. No format changes.
One that has just started from a checkpoint knows only what came after that and the catalog's 4,096, and refuses as before.

**Tests.** `a_slow_upload_is_stored_beside_an_import` failed without the fix. `a_try_that_arrives_after_an_import_is_not_applied_again` failed when the librarian claimed to remember and did not look.
On real processes, with a credential for each writer, 4 of 4 uploads are stored, where the old program refused 4 of 4. The first case had one credential for both. There 2 of 4 are now stored,
and the others are told that the credential is over its rate limit, which the import uses up.

**Cost.** About 100 bytes of the librarian's memory for each such receipt, by calculation.
