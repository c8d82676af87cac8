# Bug 503: `replace-root --stolen` took a raised `restore_gigabytes` back

**Fixed.** The rest of bug 444. Found by a tester of that fix, in a review made within the project, apart from the code, on real processes. If only that setting had been raised after the backup, the archive could be full after the recovery, and replacements were refused.

**Cause.** It was kept only together with a longer `restore_days`.

**Fix.** Both stay if either was raised, and the command says so.

**Test.** `a_new_root_key_keeps_the_room_for_versions_that_was_added_after_the_backup`, on real processes, which fails without the fix.

**Cost.** A thief's larger `restore_gigabytes` lasts until the tenant next signs.
