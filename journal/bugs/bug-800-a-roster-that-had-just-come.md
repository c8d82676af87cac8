# Bug 800: a direct read failed verification because it had just learned the new roster

**Fixed.** Found by a tester, in a review made within the project, apart from the code.
A librarian had been replaced, 3 servers were 20 ms away and the rest 250 to 350 ms. On 4 of 12 devices `get --direct` said "verification failed". The next try succeeded.

**Cause.** While the pin ran under the old roster, the check for late servers took the new one from a near server. The pin then failed on the new librarian's head.
The reader asked for a roster newer than the one that it had by then, found none, and reported the head. An attempt that met retired servers had the same race.

**Fix.** The reader compares with the roster under which the attempt began, and starts afresh if it has a newer one, whichever call brought it.
The TypeScript reader has no direct route, but had the race with retired servers, and has the same fix.

**Test.** `a_direct_read_goes_on_under_a_roster_that_came_while_it_pinned`, in the simulation's `far_rosters.rs`, fails without the fix. So does "an attempt that meets retired servers goes on under a roster that came meanwhile", in the reader's `lateness.test.ts`. In Rust that race has no test of its own.

**Cost.** None. No format or message changes.
