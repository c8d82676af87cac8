# Bug 801: a distant device never learned of a new librarian

**Closed:** [a call for the roster outlives the wait for it](../decisions/fetching-a-roster.md).

**Partly fixed.** Found by a tester, in a review made within the project, apart from the code.
After a librarian was replaced, a device 600 ms away could not write, and `get --direct` said "verification failed", at every try. Reads through a relay worked.

**Cause.** Every call for the roster on those paths was dropped after 500 ms, which was less than a round trip. The reader then reported the new librarian's head as damaged.

**Fix.** Where the operation would otherwise fail, the servers get 2 s, as for any call: when a direct pin fails on a head or meets retired servers, and when a write has found no librarian.
If that time runs out before more servers than can lie have said that there is no newer roster, the read is refused as late, and not as a failure of verification.
The TypeScript reader has no direct route, and its writer gives the relays a second already.

**Test.** Three in the simulation's `far_rosters.rs` fail without the fix: `a_distant_direct_reader_learns_of_a_new_librarian`, `a_distant_writer_learns_of_a_new_librarian` and `a_roster_that_does_not_come_in_time_is_no_failure_of_verification`.

**Cost.** A write that finds no librarian asks the servers once more, and if they are silent too it is refused up to 2 s later. So may a direct read that meets a bad head be.
No format or message changes. A roster that is slow for its size is [bug 802](bug-802-a-large-roster-on-a-slow-line.md).

**What a tester of the fix found.** A server whose roster the device refused counted as silent, so from 60 ms away a library under another chain of root keys was called late, and did not fail verification.
Such a reply now counts, and `servers_whose_roster_is_refused_…` fails without that.

**What is left.** A write that learns the roster late begins a whole new try. In an outage it was then refused after 5.2 to 6.1 s in 4 of 7 tries, 450 to 800 ms away, where it took 3 s before.
`known_bug_801_…` shows that. We kept the fix, since without it such a device could never write. At 800 ms its first write is still refused with everything up.
