# Bug 312: a server that had been away was ready before it had the newest roster

**Fixed.** `what_a_thief_of_the_root_key_signed_stops_counting_and_honest_people_go_on` failed once on a busy machine. A server that was down while the root key was replaced said that it was ready, with roster 1.

**Cause.** A starting server took the head from a quorum, but the roster from one peer each second. If the first of those was slow, down or the server itself, it was ready under its old roster meanwhile.

**Fix.** The statuses that give the head also give each peer's roster. If more than 4 have a later one, the server asks 5 of them for it before it goes on. The test that failed is unchanged.

**Test.** `a_server_that_was_away_is_not_ready_before_it_has_the_roster_of_its_peers`, in the simulation. It fails without the fix.

**Cost.** Nothing unless the server has missed a roster. Then 5 calls, of which a silent one puts its start off by 2 s.

**Tried again.** Another tester, in a review made within the project, apart from the code, tried to break this on real processes. 36 of 36 servers were ready with the newest roster. A librarian had the same gap, which is bug 472.
