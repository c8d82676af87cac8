# Bug 1445: a reader that filled its own line never saw an outage

**Partly fixed.** Found by a review of the fixes for slow lines, made within the project. With 7 servers paused, reads without a relay at 2 to 16 Mbit/s still ran after 90 s.

**Cause.** Since the fix of [bug 1153](bug-1153-a-slow-line-passed-for-an-outage.md) no silence counts while the line is full. The reader went on asking the other 33 for sums, which kept it full.

**Fix.** While more than 6 servers are doubtful, no new query goes to the servers until enough have shown themselves. On a full line a long read also calls the roll every 5 s, and refuses if too few are heard in 20 s. The cases `1445-…` show both.

**What failed.** That roll call in plain reads too: with 6 servers down at 2 Mbit/s, one read of three was refused.

**Cost.** In a long read, a server whose connection starves for 20 s on a full line counts as down.

**What is left** is [bug 1446](bug-1446-a-full-line-puts-off-a-refusal.md).
