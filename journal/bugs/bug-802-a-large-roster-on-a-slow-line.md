# Bug 802: a large roster never arrives over a slow line

**Closed:** [a long roster is downloaded once, beside the operations](../decisions/fetching-a-roster.md).

**Open.** Found by a tester, in a review made within the project, apart from the code.
After a routine `replace-root` with 19,000 credentials the roster has 611 KB. A device at 5 Mbit/s that had yet to hear of it could neither read nor list at any try, and its uploads had an unknown outcome.
At 10 Mbit/s reads passed, and uploads were slow or of unknown outcome. With 5,000 credentials the same began at 2 Mbit/s. A device that has the roster is not affected, and none gets a wrong answer.

**Cause.** A call for the roster has a fixed limit whatever its size: 800 ms after a pin, 500 ms in the checks beside an operation, and 2 s at most. It is then dropped and begun again.
The checks also fetch five or more copies at once. By reading, the TypeScript reader has the same limits.

**No fix has been tried.** Longer limits alone would let each lying server hold a read for longer, and the copies would still share the line.
It needs one shared fetch that outlives the wait for it, is limited by its progress as the catalog's download is, and cannot be held by one peer.

**Meanwhile,** run one command on a faster line, or give the person a new profile, which has the roster in it.

**Test.** `known_bug_802_a_roster_that_takes_a_second_to_arrive_is_fetched`, in the simulation's `far_rosters.rs`, is expected to fail.
