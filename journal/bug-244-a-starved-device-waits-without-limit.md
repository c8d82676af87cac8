# Bug 244: on a starved device a long retrieval has no limit, and plain reads wait behind it

**Open.** It gives no wrong answer. No fix has been tried yet.

**How it showed.** In [the check of the promises at `5bf27e3`](../testing/audit/results/5bf27e3/README.md#the-cause), on overloaded cores, 63 of the TypeScript reader's 1,329 reads broke a promise:
20 had no end in 40 s, 33 were refused with at most 6 servers down, and 10 were late.

**The cause,** by reading. Since the fix of [bug 106](bug-106-a-very-slow-device.md), a slow device seals all the sets of a long retrieval under no deadline, one such retrieval after another. That is new.
A reader also has one queue for all its sealing, and a plain read is excused at most 15 s in it. That was so before, and was seen with [bug 49](bug-49-a-long-retrieval-outlives-its-snapshot.md).

**Why that fix stays.** Without it such a device can never read a long document. With it the wait is long, but it is the device's own work, of which there is a fixed amount.

**What to try.** Let a plain read's steps go ahead of the sealing of long ones, which depends only on the class, and that is public. Pin again while sealing, so that an outage is reported in time.

**The test,** which is expected to fail, is the last of [`slow-device.test.ts`](../web/reader/test/slow-device.test.ts). It shows the wait, and not the refusal of plain reads.
