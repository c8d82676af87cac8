# Bug 244: on a starved device a long retrieval has no limit, and plain reads wait behind it

**Partly fixed.** It gives no wrong answer.

**How it showed.** In [the check of the promises at `5bf27e3`](../testing/audit/results/5bf27e3/README.md#the-cause), on overloaded cores, 63 of the TypeScript reader's 1,329 reads broke a promise:
20 had no end in 40 s, 33 were refused with at most 6 servers down, and 10 were late.

**The cause,** by reading. Since the fix of [bug 106](bug-106-a-very-slow-device.md), a slow device seals all the sets of a long retrieval under no deadline, one such retrieval after another. That is new.

**The fix.** The queue takes the sealing of long retrievals last, and the oldest of them first. That depends only on the class and the order of asking, which are public. So a plain read waits for one step of theirs before it is aimed, and one before it is opened. All its waiting for the first is excused.
While a device seals first, the reader looks for an outage as in [bug 222](bug-222-a-posing-relay-puts-off-a-refusal.md). Sealing first, with the wait for its turn, ends in a refusal after two minutes.

**Tests.** Four at the end of [`lateness.test.ts`](../web/reader/test/lateness.test.ts), on a simulated clock, each seen to fail with its part of the fix taken out. The check that first showed it has not been repeated on starved cores.

**Cost.** A device that needs over 7 s for a set cannot read 16 slots. A steady stream of plain reads could keep a long one waiting until it was refused, which was [bug 460](bug-460-plain-reads-starved-a-long-one.md). A refusal also waits for the one step that is under way.

**What is open.** The last test of [`slow-device.test.ts`](../web/reader/test/slow-device.test.ts) is still expected to fail. A device that needs 2 s for a set cannot both complete 16 and end within 30 s, and we let it complete.
That is also why the fix of bug 106 stays: without it such a device can never read a long document. One that is a little quicker could keep both, if it gave up its first try sooner than after 15 s. That was not tried.

**Tried again.** Another tester, in a review made within the project, apart from the code, tried to break this on real processes. It found bug 460, which this fix had brought in.
