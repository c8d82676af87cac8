# Bug 244: on a starved device a long retrieval has no limit, and plain reads wait behind it

**Closed** by the lease of [wide rows](../decisions/wide-rows.md). The story is in `testing/simulation/src/ranges.rs`. What follows is from before that.

**Partly fixed.** It gives no wrong answer.

**How it showed.** In [the check of the promises at `5bf27e3`](../../testing/audit/results/5bf27e3/README.md#the-cause), on overloaded cores, 63 of the TypeScript reader's 1,329 reads broke a promise:
20 had no end in 40 s, 33 were refused with at most 6 servers down, and 10 were late.

**The cause,** by reading. Since the fix of [bug 106](bug-106-a-very-slow-device.md), a slow device seals all the sets of a long retrieval under no deadline, one such retrieval after another. That is new.

**The fix.** The queue takes the sealing of long retrievals last, and the oldest of them first. That depends only on the class and the order of asking, which are public. So a plain read waits for one step of theirs before it is aimed, and one before it is opened. All its waiting for the first is excused.
While a device seals first, the reader looks for an outage as in [bug 222](bug-222-a-posing-relay-puts-off-a-refusal.md). Sealing first, with the wait for its turn, ends in a refusal after two minutes.

**Tests.** Four at the end of `lateness.test.ts`, on a simulated clock, each seen to fail with its part of the fix taken out. The check that first showed it has not been repeated on starved cores.

**Cost.** A device that needs over 7 s for a set cannot read 16 slots. A steady stream of plain reads could keep a long one waiting until it was refused, which was [bug 460](bug-460-plain-reads-starved-a-long-one.md). A refusal also waits for the one step that is under way.

**What is open.** The last test of `slow-device.test.ts` is still expected to fail. A device that needs 2 s for a set cannot both complete 16 and end within 30 s, and we let it complete.
That is also why the fix of bug 106 stays: without it such a device can never read a long document.

**Tried again.** Another tester, in a review made within the project, apart from the code, tried to break this on real processes. It found bug 460, which this fix had brought in.

## Traced

The check of the promises went on finding long reads with no end in 40 s. We repeated its long mode with seed 873997 on 3 busy cores, and logged each step of the reader. Following has no part in it: this time it was the reader that does not follow.
A set took 0.15 s to seal in the median, and the pause after it as long. Plain reads had about half of the steps. So 16 sets needed about as long as a snapshot lasts, and one read took 51 s and was refused, in this way:

1. Its first try went on until the snapshot expired or 15 s were spent, although its pace had long shown that. Another read threw away 11 sets so.
2. It then sealed 16 sets beforehand, to the keys of its first pin. **If a single server had restarted since, all 16 were dropped,** and sealed anew while the snapshot ran out.

The second fits the failure of the scenario `changing_keys` at `d832f0b` too, where keys change every 20 s and two such reads lost their snapshots. It passed when we repeated it, with the old reader and with the new, whose longest waits were 17.2 and 10.6 s.

**The fix.** Once a slot has come and 2 s have gone to sealing, a try ends if at its pace it would meet either limit. That follows from when its queries left, and from the numbers of snapshots.
Of a set that was sealed beforehand, only the queries whose keys have changed are sealed again. No part of such a set has left the secret half. The pauses are as they were.

**Tests.** The last three of `slow-device.test.ts`. The two that read a document failed without the fix. With the same seed all 10 reads of 16 slots then completed, the slowest in 19 s. Their sets took only half as long to seal in that run, so it shows less than it seems to.
240 s of the usual episodes with seed 266709, without the page or slow lines, then kept every promise. Its slowest long read took 24 s.

**Cost.** A device that speeds up again may give up a try that would have ended in time, and its aims then have the fixed pause of 100 ms. The first test of a slow device now takes this way, and the last one meets an expired snapshot.

**Still open.** A long retrieval takes at least 16 sealings and 16 pauses, and retrievals take turns. So one read on a very slow device, or three at once on a starved one, can still pass 30 s. Only shorter pauses or a refusal would end that.
