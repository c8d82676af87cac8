# Bug 1390: a reader found silent servers one at a time

**Fixed.** Found by seed 963 of the simulation. No answer was wrong.

**How it showed.** A new reader without a relay had pinned when all 40 servers were paused. It was still waiting when they came back 6 s later, though a refusal is due within 5 s.

**The cause.** A pin and a query ask many servers at once, and so tell an outage. History is asked of one server after another, and each silent one took 0.3 s to pass over: 12 s for all.
Nothing else watched an attempt that had pinned. [Bug 860](bug-860-a-read-that-had-pinned-stalled-in-an-outage.md) shows alike and stays open: there the servers do reply.

**The fix.** `until_all_are_silent` runs beside every attempt without a relay that has pinned. When one server is doubtful and none has been heard for 1.5 s, it asks the others for their status.
If none replies, the read is refused. If some do, the download passes over the silent ones at once. It rests on the links' health alone.

**Tests.** The two stories `servers_that_fall_silent_…` in [`refusals.rs`](../../testing/simulation/src/refusals.rs): one for the time, and one that the calls are the same for any name.

**Cost.** A call for each server's status, in such a stall only. One that fails is repeated while the stall lasts.

**A limit.** A hostile server that keeps showing signs of life, while all others are silent, keeps this watch from starting.
