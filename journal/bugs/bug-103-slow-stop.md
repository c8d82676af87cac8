# Bug 103: a node took 4.4 s to stop, where 4 are promised

**Fixed.** `1c2d224` merged the limit on draining with `CLIENT_DEADLINE`, which is longer. It is now `STRAGGLER_LIMIT`, 3.5 s, which leaves time to exit.

**Test.** `a_stopping_node_waits_less_than_four_seconds_for_a_call_that_never_ends`, on a virtual clock. It was not run without the fix.

**Cost.** A call that needs more than 3.5 s after SIGTERM is cut off, and its caller turns elsewhere.

**Tried again.** A review made within the project, apart from the code, read what else a stopping node waits for. Its two ports drain side by side, and nothing waits after them.
