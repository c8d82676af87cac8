# Bug 361: what a stolen librarian staged under a high number stayed for ever

**Fixed.** It was found by reading. The manifest and its pieces stayed in every server's memory and on its disk, also after the revocation.

**Cause.** A staged commit goes when another wins its number. Nothing ever wins 2^60.

**Fix.** Nothing may go [on a timer](bug-02-removal-on-a-timer.md) or on one party's word, so it takes evidence. An honest librarian stages a commit only after a write quorum of every cell has its parent's head.
So a server that has held a commit for a second whose parent is beyond its own head asks for heads. If 34 running servers of *every* cell show only lower ones, it forgets the manifest.
The pieces become leftovers, which wait for evidence of their own. A commit with the very next number is never touched, since its head may yet come, and neither is anything that the server has applied before.

**Tests.** `what_is_staged_under_numbers_that_no_commit_will_reach_is_removed` and `what_is_staged_far_ahead_stays_until_a_write_quorum_has_spoken`, in `stolen_librarian.rs`. Both fail without the fix.

**Cost.** A server that holds such a commit asks its cell for their status once a second, until it has caught up or the commit is gone. No message or format changed.
