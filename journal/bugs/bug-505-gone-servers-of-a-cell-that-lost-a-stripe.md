# Bug 505: gone machines could not be replaced once a stripe was lost, so it could not be given up

**Fixed.** Found by a tester of the operator's tools, in a review made within the project, apart from the code, on real processes. A write reached 34 servers, and 11 of those were then lost with their keys. No document could be read from then on.

**Cause.** `give-up` needs the word of 17 shares that they lack the stripe, so the machines must be replaced first. Replacing took 24 servers that lack nothing.

**Fix.** `publish --gone --accept-losses` replaces servers that do not answer while 24 that stay have a head. The refusal names it.

**Test.** `a_tenant_who_accepts_losses_replaces_gone_servers_of_a_cell_that_lacks_a_stripe`, which fails without the fix. In the first case two rosters and `give-up` now restore reads and writes.

**Cost.** None without the flag.
