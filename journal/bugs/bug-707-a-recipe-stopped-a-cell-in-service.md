# Bug 707: the recipe for retiring a replica stopped a cell that was still in service

**Fixed.** Found by a tester, in a review made within the project, apart from the code, on real processes.
With the passphrase mistyped at `tenant sign`, `publish` offered the old roster again and ended with 0. The recipe then stopped the cell's 40 servers, and writes were refused.

**Cause.** Its last line looked only at how `publish` had ended.

**Fix.** Each step runs only if the one before it worked. `publish` also says when it has nothing new ([bug 702](bug-702-a-revocation-that-was-never-recorded.md)).

**Test.** `the_recipe_stops_no_server_of_a_cell_whose_retirement_was_not_signed`, in `crates/lanternfold/tests/operators/drafts.rs`.

**Cost.** None.
