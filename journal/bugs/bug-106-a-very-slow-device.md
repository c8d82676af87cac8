# Bug 106: a device that needs over a second for each set never finished a long retrieval

**Fixed.** This was the rest of [bug 49](bug-49-a-long-retrieval-outlives-its-snapshot.md) on slow devices.

**The cause.** The sets were sealed beforehand only after a snapshot had expired, and under the retrieval's deadline. Their aims then had the pause of a quick device, which a slow one overran, and a relay could bring that about on any device by holding a try for 4 s.

**The fix.** A try ends once it has spent 15 s on sealing, or meets an expired snapshot after 2 s of it. The reader then seals every set under no deadline, one such retrieval at a time, and begins anew. Those aims get a pause of 100 ms. All of it follows from the clock and from refusals.

**Tests.** "A device that needs longer for 16 sets", in `slow-device.test.ts`, seen to fail without the fix. The bug was admitted, and had no case. No test has several such retrievals at once, or measures the pause.

**Cost.** Such a retrieval has no limit as a whole, which is [bug 244](bug-244-a-starved-device-waits-without-limit.md). A slow device still loses its first try. Sealing everything first on all devices would have cost the quick ones time, and one more pin.

**Tried again.** A review made within the project, apart from the code, worked out the times, and then ran a device whose third set ends after the deadline. It was refused: see [bug 241](bug-241-a-set-that-ends-after-the-deadline.md).
