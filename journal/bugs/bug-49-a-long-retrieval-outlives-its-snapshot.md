# Bug 49: while writes go on, a retrieval of over 8 s never completed

**Closed** by the lease of [wide rows](../decisions/wide-rows.md). The story is in `testing/simulation/src/ranges.rs`. What follows is from before that.

**Partly fixed.** A slow or busy device now completes it. A line that needs over 8 s for 16 slots still does not, in either reader.

**The cause.** Servers drop a snapshot 8 s after the next is published, and all 16 slots must be of one snapshot. A slow device spent that time on sealing, and began again from nothing.

**The fix** came with `1c2d224`: after such a try the TypeScript reader seals all 16 sets before it pins again, and then only has to aim them. [Bug 106](bug-106-a-very-slow-device.md) has the rest.

**Tests.** Two in `slow-device.test.ts`. The first used to wait for real snapshots to expire. Now a relay refuses by the number of sets sealed since the pin, so the machine's speed
decides nothing. It fails without the fix. The second refuses by the number of slots, and is expected to fail.

**What is open.** A reader could keep the slots that it has and fetch the rest at the next snapshot, if the manifests between leave the name alone. We did not try: a slip there would join two versions of a document, where today it is refused.

**Cost.** Such a device sends up to twice the queries.

**Tried again.** A review made within the project, apart from the code, read what decides to begin again, which is the clock and refusals, and ran the tests on a busy machine. It found [bug 241](bug-241-a-set-that-ends-after-the-deadline.md).
