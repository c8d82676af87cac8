# Bug 2181: a long read without a relay pauses for up to a minute

**Open.** Found by [the recorder](../measurements/last-check.md#the-runs), with seeds 23349 and 372047. `get --direct --long=1024` took 38 and 33 s, where no operation may take 30. The bytes were right.

**Cause.** It is the cost of [the fix of bug 1157](bug-1157-one-liar-stopped-direct-long-reads.md), and not a want of processor time. Each range is now corrected within [the pause that hides decoding](../../crates/client/src/secret/delay.rs), and gets as long as a plain read would.
That is 55 ms for a slot of 256 KiB, and never less than half of it. So 1,024 slots pause for 56 s, or for 28 s if they are small.

| 1,024 slots of 16 KiB, on four busy cores | Without a relay | Through one |
| --- | --- | --- |
| `28db192e` | 10 s | 9 s |
| `e57ab502` | 33 s, of which the last 26 were idle | 10 s |

**Why it stays.** The pause must be long enough to correct every range, whether or not anybody lied. Undoing the fix would let one liar stop these reads again.
A range of 16 KiB took about 1.3 ms to open, with three liars or none, so small slots could do with a quarter of their pause. That would satisfy the recorder, whose slots are small, and do nothing for the usual size. It was not made.

**What would mend it.** Finding the liars could come before the pause, as unmasking does, if its time were shown to depend on no name. Or one search for them could serve all the ranges. Neither was tried.

**Test.** The case 2181, which is expected to fail.
