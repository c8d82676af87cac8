# Bug 241: some slow devices still never finished a long retrieval

**Fixed.** This was the rest of [bug 106](bug-106-a-very-slow-device.md).

**The cause.** A try looked at its 15 s of sealing only between two sets. If the set under way ended after the deadline, the retrieval was refused, and so was every later one. That met a device that needs 3.4 s for a set.
A busy machine could have brought it about in the test of bug 106.

**The fix.** The try looks at that clock ten times a second, and does not wait for the set.

**Tests.** "So does one that is in the middle of a set", in `slow-device.test.ts`, seen to fail without the fix.

**Cost.** A device that would just have finished, after 15 to 19 s of sealing, now begins again too.

**Tried again.** A review made within the project, apart from the code, read what becomes of the set that is not waited for, and of the watching when a try ends. That held.
