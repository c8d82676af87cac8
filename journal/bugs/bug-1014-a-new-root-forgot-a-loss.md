# Bug 1014: `replace-root --stolen` forgot a declared loss

**Fixed.** Found by a review of the guide to disasters, made within the project. From a backup before `declare-loss`, given-up snapshots counted again. One device's `get` then stopped the library, and one old disk displaced later writes.

**The cause.** The new key's roster took its epochs from the backup.

**The fix.** It takes over the losses of the rosters that it undoes, and servers keep every roster that adds one. A thief could declare a false loss that no endorsement gets past, so the second roster drops any that gives up what the servers hold.

The same review found that the next `tenant sign` shortened `restore_days` again, a part of bug 1017. Every command now writes into `library.toml` the settings that have changed since the folder last signed.

**The cost** is a few more kept rosters. **The tests** are `one-reader-stops-a-library-that-forgot-its-loss.py`, `a-given-up-disk-displaces-later-writes.py`, `signing-after-a-theft-erases-versions.py`, `twins::story`,
and `an_old_description_takes_on_later_settings_and_the_tenant_can_still_change_them`.
