# Bug 444: `replace-root --stolen` from an older backup erased kept versions

**Fixed.** Found by a tester of the operator's tools, in a review made within the project, apart from the code, on real processes. The tenant raised `restore_days` after its backup, and later replaced a stolen key from that backup.
The next commit erased versions that `log` had called restorable for a year. Long documents were turned off again too, which `sign` forbids.

**Cause.** The new key signed the backup's roster as it stood, and published it in the same breath.

**Fix.** The longest `restore_days` of the later rosters that the nodes show stays, and so does `long_documents`. The command says what to put in `library.toml`.

**Test.** `a_new_root_key_erases_no_version_that_was_kept_for_longer_after_the_backup`, which fails without the fix. The first case now passes.

**Cost.** A thief's longer `restore_days` lasts until the tenant next signs, and long documents that a thief turned on stay on.

**Tried again.** Another tester, in a review made within the project, apart from the code, tried to break this on real processes. It held, but `restore_gigabytes` went back, so that replacements could be refused. That now stays with the days.
If only `restore_gigabytes` was raised, it still went back: that is [bug 503](bug-503-a-larger-archive-went-back.md).
