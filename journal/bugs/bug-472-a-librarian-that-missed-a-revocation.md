# Bug 472: a librarian that had missed a revocation committed the revoked writer's upload

**Fixed.** Found by a tester of the fixes to storage, in a review made within the project, apart from the code. It happened in 2 of 16 restarts. [Bug 312](bug-312-ready-with-an-old-roster.md) was the same gap in a server.

**Cause.** A starting librarian took the head from a quorum, but the roster from one server each second. And a write that had been let in stayed in the queue, whatever roster came.

**Fix.** The statuses that give the head also give each server's roster. If more than 4 have a later one, the librarian asks 5 of them for it, and begins its turn again under that.
Writes that were let in before a revocation or a new root key are sent back. Their writers try again by themselves, and are checked anew.

**Test.** `a_librarian_that_was_away_commits_nothing_for_a_writer_who_was_revoked_meanwhile`, in the simulation.

**Cost.** 5 calls after a missed roster, of which a silent one takes 2 s. At a revocation, each write in the queue takes one more try.

**What is left.** A librarian that was only paused or cut off, and a relay, still hear within seconds, which is what is promised.

The test was seen to fail without the fix, and the first case now passes on real processes.

**Tried again.** Another tester, in a review made within the project, apart from the code, tried to break this on real processes. Over 8 restarts, all 1,434 puts of revoked writers were denied.
