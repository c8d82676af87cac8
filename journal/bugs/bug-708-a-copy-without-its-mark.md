# Bug 708: an upgrade could not be repeated after a copy that was cut short very early

**Fixed.** Found by a tester, in a review made within the project, apart from the code, on real processes.
The recipe's `cp` was killed before it had linked the folder's mark. When the recipe was repeated, `node discard` refused the copy as not this server's, and the server stayed stopped. Nothing was lost.

**Cause.** `cp` takes files in an order of its own.

**Fix.** The recipe links the mark first. `discard` already took an empty folder.

**Test.** `an_upgrade_can_be_repeated_after_a_copy_that_was_cut_short_at_its_first_file`, in `crates/lanternfold/tests/operators/mistakes.rs`.

**Cost.** None.
