# Bug 546: after servers restart, a query can reach a deleted document for 8 s more

**Open.** Found by the tester who checks the promises, in a review made within the project, apart from the code.

**How it shows.** All servers were killed 2 s after `rm`, and started 8 s later. A reader that wrote its own queries, for the head from before, got the deleted bytes 11 s after `rm`. The guide says that no query can after 8 s.
`get` said "not found" throughout. It takes 24 servers that stop before they have removed the replaced piece.

**Cause.** A server answers from a snapshot for 8 s after it has applied the next. At a start it applies its manifests again, and does not know when it first did.

**Not done.** A server could answer from nothing older than its stored head. But that head may be on few servers, and pins may still give the one before. The restarted servers would then refuse those reads, and so count as down.
It would need the word of a pin's quorum that the earlier snapshot is over. That changes every start, and has not been tried.

**Test.** `known_bug_546_a_restart_does_not_give_a_replaced_snapshot_its_time_again` is expected to fail.
