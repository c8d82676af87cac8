# Bug 192: a server called itself ready with a head that no longer counted

**Fixed.** `the_tenant_can_go_back_to_servers_that_a_thief_retired` failed once on a busy machine. `node wait` had found all 9 servers ready under the second roster of a new root key, and
`recover-register` then said that only 7 gave a head. It lost nothing, and 12 more runs of those steps did not show it.

**Cause,** by reading. A commit under the thief's roster had reached some servers, and the endorsement passed it over. A server lets go of such a head at its next turn of gossip, and was `ready` until then.
Those 12 runs did show that such a commit reaches the retired servers in some runs and not in others.

**Fix.** A server whose head is void is `catching-up`. The test that failed is unchanged.

**Test.** `a_server_is_not_ready_while_it_has_a_head_that_an_endorsement_has_made_void`, in `testing/simulation/src/roots.rs`. It was not run without the fix.

**Cost.** None.

**Tried again.** A review made within the project, apart from the code, read whether a server can now stay `catching-up` for good, between the two rosters or without an endorsement. It cannot: a head is void only once there is one to fall back to.
