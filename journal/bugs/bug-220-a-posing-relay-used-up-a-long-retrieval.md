# Bug 220: a relay that posed as a slow line used up a long retrieval

**Fixed,** in both readers. It came with the fix of [bug 48](bug-48-second-tries-starved-a-slow-line.md).

A relay was not late while 48 KiB a second came in, until all its folds should have come. For four slots that is 26 s, and the deadline waits for only 15. So one hostile relay, or an honest one with a poor line of its own,
had the read refused before any other was tried. Now at most 10 s count against no relay, and the rest is kept for another.

`a_relay_that_poses_as_a_slow_line_cannot_use_up_a_long_retrieval`, and the test of that name in `lateness.test.ts`, failed without the fix.

**The cost.** A long retrieval that fills its line for over 11.5 s gets a second try beside it. By arithmetic, 16 slots then need about 2.2 Mbit/s, where they needed 1.8.

**Tried again.** A review made within the project, apart from the code, read the limit in both readers, and found no way past it but [bug 222](bug-222-a-posing-relay-puts-off-a-refusal.md).
