# Bug 1800: a Node reader that is short of processor time is refused, or stalls

**Open.** Found by [the audit's scenarios](../measurements/loosened-privacy.md#the-audit), run within the project. It is finding 3 of [an earlier check](../measurements/checking-growth.md), now traced.

**How it showed.** With every needed node up, reads of the Node package took 30 to 45 s, or were told that every relay had fallen silent. Its threads had run for 8 to 22 s and waited 76 to 211 s for a processor.
With more to spare only one thing was left: a new reader's first write was refused after about 4 s, as no librarian could be reached. That took fronts with TLS. The Rust readers on the same cores completed everything.

**The cause,** from the package's own trace. Its network thread stands still for 0.5 to 3.4 s at a time, and each such gap still counts 300 ms against the fronts, whose replies wait unread.
It then asks for signs of life and statuses, and hedges. Each call that it cancels closes a connection, so the next needs a handshake on that same thread. Calls of 421 bytes came to take 8 s.
A write asks each librarian once for its status, waits 1.5 s, and has no second round.

**No fix was tried.** Giving a write more rounds must keep its refusal within 5 s in an outage. For reads, time in which the thread had no processor should probably count as none at all.

**Test.** `known_bug_1800_…` in `testing/simulation/src/starved.rs` shows the write, and is expected to fail. The reads have no test but the audit's scenarios on too few cores.
