# Bug 53: when 6 return from a long absence and 6 others go, reads are refused

**Fixed since.** The reads now complete, by [queries of one axis](../decisions/reading-from-28.md). What follows was wrong to call the wait unavoidable. The expected failure is an ordinary test.

**Partly fixed.** The wait is shorter for a large backlog, and cannot be removed: 28 whole servers cannot answer this code's query, which takes 32.

**The cause** of the needless part: with over 512 pieces missing a server turned queries away at once, so nothing was marked urgent, and it rebuilt three at a time with rests.

**The fix.** For a reader's deadline after turning a query away, it rebuilds 12 at a time without resting. With 2,000 stripes in the simulation, the refusals last 30 s in place of 93.

**The tests** are `servers_rebuild_without_resting_while_readers_wait_for_them`, which was seen to fail without the fix, and `known_bug_53_retrievals_complete_at_once_when_an_outage_moves`.
The first case still fails: one read was refused, and one was answered after 7.6 s. Its backlog of 300 stripes was urgent already.

**The cost.** A server that is far behind and is asked all the same loads its peers about four times as much, for a shorter time.

**Tried again.** A review made within the project, apart from the code, read it and ran the tests, which go by the simulated clock, and found nothing beyond what is open.
