# Bug 421: a slice that came back from old copies gave replaced bytes, and an old catalog

**Fixed.** Found by a tester of earlier fixes on real processes, in a review made within the project, apart from the code.

**How it showed.** In a library of two slices, one was put back from copies and everything was started. A new device got replaced bytes and a false "not found" for a moment, and an old list of names for as long as the other slice was down.

**Cause.** The fix for [bug 14](bug-14-replica-from-old-copies.md) had a cell that starts all at once wait only for the replicas of its own slice. Heads are common to all slices.

**Fix.** It waits for every other cell, or for one that runs.

**Test.** `a_slice_from_old_copies_answers_nothing_stale_while_the_other_is_away_or_starting`, which failed without the fix.
In the first case, on real processes, none of 105 answers was stale.

**Cost.** While another slice is wholly down, such a cell no longer serves the catalog. No retrieval worked then anyway.

**Tried again.** Another tester, in a review made within the project, apart from the code, tried to break this on real processes. None of 436 reads was stale.
