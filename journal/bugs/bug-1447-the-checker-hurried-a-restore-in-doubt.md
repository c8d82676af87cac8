# Bug 1447: the checker gave a restore in doubt the time of a refusal

**Fixed.** Found by seed 36 of the simulation with admins: a restore took 6.2 s in an outage.

**Cause.** The restore had been sent when every node lost power, so it was in doubt from 2.3 s on, and could not be refused. At 6.2 s a librarian found that its version was not kept.
A write in doubt has 17 s. The checker allowed those only if it ended acknowledged or unknown, and overlooked this third end.

**Fix.** The checker counts that end too, while a librarian is down. The product is unchanged: to meet 5 s it would have to give up on a doubt that it can settle.
A second review within the project checked the change, and asked that only `NoSuchVersion` get the longer time. The simulation holds any other mistake to 5 s.

**Tests.** `a_restore_that_finds_its_version_gone_has_the_time_of_any_answered_write` has the limits. `a_restore_waits_out_a_blackout_only_if_a_librarian_may_have_had_it` tells the story, and holds a restore that was never sent to 5 s.
