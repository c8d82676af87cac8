# Bug 548: `status` never learned of a roster that replaced the first server

**Fixed.** Found by a tester on real processes, in a review made within the project, apart from the code.

**How it showed.** A device ran only `status`, through a relay. After a move to new machines it called them all down, and reported an outage each time.

**Cause.** It looked only at the first node that had a newer roster, and gave up if that was one that it did not know.

**Fix.** Any node that it knows will do, and the relay is one.

**Test.** `status_through_a_relay_learns_of_a_roster_that_replaced_the_first_server` failed without the fix.

**Cost.** None is known.
