# Bug 1444: a burst of Node's puts is partly refused beside a paused librarian

**Partly fixed.** Found by a review of the fixes for slow lines, made within the project. Up to 10 of 100 puts were told that no librarian can be reached.

**Cause,** by reading. A write looks for another librarian for one second, and only in its first 4.4 s. Finding the first one silent used those up.

**Fix.** With that of [bug 1443](bug-1443-node-writes-waited-for-a-paused-librarian.md) the silence is found in 2 s, and the case `1444-…` has passed.

**What is left.** On busy cores it also showed before that bug was made, probably since one second is too short there.
[The recorder](../measurements/loosened-recorder.md) also met it on starved cores with no librarian paused: a write's first call had 1.5 s, whether or not its thread got a processor.
Since the fix of [bug 1800](bug-1800-a-starved-node-reader-spirals.md), neither limit counts time in which that thread is held up. Librarians that are starved themselves can still miss them.
