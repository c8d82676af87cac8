# Bug 110: a new writer waited for silent servers one after another

**Fixed.** `writes_go_on_with_different_shares_out_in_each_replica` failed or passed by its random draws: now and then a write took 373 ms where 250 are allowed.

**Cause.** A writer believes a receipt only under a recent roster, which it asks of a few neighbouring servers. It gave each silent one 125 ms before it asked the next. With enough of them in a row the check
would also use up its 500 ms.

**Fix.** Once the first is late, the next follow every 25 ms, for as many as may be out in two cells. A first try allowed for one cell only, and the test still failed: its three silent servers lay across a border.

**Test.** `a_new_writer_does_not_wait_for_silent_neighbours_in_turn`, seen to fail without the fix. The test that showed the bug is unchanged, and passes.

**Cost.** On a slow line a writer may ask up to 12 more servers for the roster. The TypeScript writer was not changed.

**Tried again.** A review made within the project, apart from the code, read the TypeScript writer. It asks all relays at once and no server, so it does not have this bug. A relay that is silent holds a receipt up for at most a second, once in 10 s.
