# Bug 363: reads failed for a moment when a head surfaced that a recovered register forgot

**Fixed.** This was the older entry [A25](bug-360-older-entries.md). It takes a librarian that dies while publishing to at most 6 servers, those servers out, and the register lost, all at once.

**Cause.** `recover-register` cannot know of a head that no node in reach has, so its number is used again. It was never acknowledged. If those servers were only paused or cut off, they came back with it,
and a pin that had one of them among its 21 showed a fork, until [they found that they were outvoted](bug-37-one-forked-server.md). No answer was wrong.

**Fix.** Whoever collects a quorum and finds two newest heads in it asks the cell again, for a quorum that has the commoner. That is a pin which chance could have brought first, and which any relay could have chosen,
so no reader accepts anything new. Without such a quorum the fork is reported as before, and so it is by a device that has seen the other head. A relay that hears of a rival to its news asks a quorum too.

**Tests,** in `forks.rs`: `a_head_that_only_unheard_servers_had_fails_no_read` is the first case, and `a_relay_that_knows_the_head_of_most_servers_gives_no_news_of_its_rival` is for the news. Both failed without their fix.

**Cost.** None outside a fork. In one, a second round, of up to 1 s.

**Its limit,** by reading. A relay that has not yet heard of that number takes its news from one server. If that is one of the six, in the quarter of a second before they stand aside,
a device that follows the library from an earlier snapshot may take the forgotten head. It has then seen both sides of a real fork, and says so.

**Tried again.** Another tester, in a review made within the project, apart from the code, tried to break this on real processes. In a real fork 0 of 847 reads failed, where 36 had.
