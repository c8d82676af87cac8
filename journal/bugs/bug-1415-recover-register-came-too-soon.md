# Bug 1415: `recover-register` could come too soon after `declare-loss`

**Fixed.** A second reading of the tests, made within the project, found that a new story slept for a second between the two, which the guide does not.

By the code, servers that are falling back give no head, and the command asked only once. It now asks again for up to 2 s while too few do, so a true refusal comes that much later.

The test is `one_that_was_away_meanwhile_…`, which passes without its sleep. It was not run that way before the fix, so the cause rests on reading.
