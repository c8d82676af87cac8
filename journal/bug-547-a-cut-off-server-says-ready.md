# Bug 547: a server that is cut off from every node calls itself ready

**Open.** Found by a tester of the core on real processes, in a review made within the project, apart from the code.

**How it shows.** Over 20 s after the cut, `/ready` was 200 at snapshot 2, while the others were at 12. `doctor` and `node wait` do fail, and no read is stale, since a pin takes 21 servers.

**Cause.** A server compares what it has applied only with its own head.

**Not done.** It could be unready while it hears fewer than 21 of its cell. But then the first servers of a replica that is rebuilt one at a time would never be ready, though their siblings keep them current.
A rule that allows for that has not been tried.

**Test.** `known_bug_547_a_server_that_is_cut_off_does_not_call_itself_ready` is expected to fail.
