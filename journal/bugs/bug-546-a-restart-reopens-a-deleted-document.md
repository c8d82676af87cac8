# Bug 546: after servers restart, a query can reach a deleted document for 8 s more

**Fixed.** Found by the tester who checks the promises, in a review made within the project, apart from the code.

**How it shows.** All servers were killed 2 s after `rm`, and started 8 s later. A reader that wrote its own queries, for the head from before, got the deleted bytes 11 s after `rm`. The guide says that no query can after 8 s.
`get` said "not found" throughout. It takes 24 servers that stop before they have removed the replaced piece.

**Cause.** A server answers from a snapshot for 8 s after it has applied the next. At a start it applies its manifests again, and does not know when it first did.

**Fix.** A server answers from nothing older than the head that was on its disk at the start. A deletion is acknowledged only when 34 have stored its head, so too few are left to decode from.

**Tests.** `a_restart_does_not_give_a_replaced_snapshot_its_time_again` was expected to fail, and fails without the fix. `reads_go_on_when_servers_restart_with_a_head_that_has_not_spread` tries the case below.

**Cost.** The stored head may be on few servers, while pins still give the one before. If over 6 of those restart, such a read is told that its snapshot has expired, and tries again until their gossip has spread the head.
No format or message changes.
