# Bug 38: 13 to 16 machines that were lost with their keys could never be replaced

**Fixed.** `sign` takes 6 new servers at a time, and `publish --gone` wanted 34 running. With 27 left, neither order got past both.

**Fix.** Where `--gone` replaces servers of a cell, 24 must run and take the roster. As before, 24 must hold the documents. Rounds of 6 then lead back to 40. A cell that is added still needs 34.

**Test.** `more_machines_are_lost_with_their_keys_than_two_rosters_can_replace`, in `crates/lanternfold/tests/operators/disasters.rs`, fails with the program from before the fix. The first case passes.

**Cost.** None.

**Tried again.** A review made within the project, apart from the code, reran the first case. By reading, it found that a roster which only 24 have taken leaves too few without it to make a pin, even with 4 liars. The fix held.
