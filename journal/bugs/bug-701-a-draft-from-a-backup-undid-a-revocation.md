# Bug 701: `publish` put in force a draft that was made from an older roster

**Fixed.** Found by a tester, in a review made within the project, apart from the code, on real processes.
A folder from a backup was refused twice, and was given a node's roster, as the refusal says. `tenant publish` then ended with 0. A writer who had been revoked since the backup wrote again.
In another run `restore_days` went back from 365 to 0, and kept versions were erased.

**Cause.** Each refused `revoke` raised the draft's version, until it was above that of the roster which was then copied in. Nothing checked that the draft had been worked out from that roster.

**Fix.** Each draft comes with a file `basis`, a hash of itself and of the last published roster. `publish` refuses a draft that does not match, and says to sign or revoke again.
Both keep the draft's revocations. `sign` shows what an old `library.toml` would change, as before.

**Test.** `a_draft_from_an_old_backup_does_not_undo_a_roster_that_was_copied_in`, in `crates/lanternfold/tests/operators/drafts.rs`, fails with the program from before. Both first cases are now refused.

**Cost.** One more small file in the tenant's folder. A draft that an earlier program made, or whose command was killed between the two files, must be signed again.
