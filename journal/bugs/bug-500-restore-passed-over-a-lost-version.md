# Bug 500: `restore NAME` brought back an older version in place of a lost one

**Fixed.** Suspected by a tester of the operator's tools, in a review made within the project, apart from the code, and then shown on real processes. A name was written three times, and the volume with its second version was given up.
`restore NAME` put the first version in place of the third, and exited with 0.

**Cause.** It took the last entry whose version was kept, and not the last that had displaced one.

**Fix.** It takes the latter. If that version is gone it changes nothing, exits with 3, and points to `log NAME` and `--before`.

**Test.** `restoring_a_name_brings_back_no_older_version_in_place_of_one_that_is_lost`, which fails without the fix. The first case now exits with 3.

**Cost.** None.
