# Bug 1760: nodes that show signs of life and never answer hold a read for 20 s

**Open.** Found by [restoring the simulation's limit of 5 s](../measurements/loosened-simulation.md). No answer is wrong, and the read ends by its cap.

**How it shows.** If every route is alive and brings nothing, the read ends 20 s after its start. In an outage, hostile servers can do the same to a reader without a working relay:
in the seed 1002403713 of `d2c05fb3`, 6 servers were down, 2 could not write and 4 were hostile, and a read took 11 s. Five more of 300 seeds with hostile nodes had a read of 5.2 to 6.3 s that met an outage.

**Cause.** An attempt that has not failed is awaited until the cap.

**Why it stays.** Two limits were dropped on paper, since each refuses reads that complete today.

- *Give up once every attempt has brought nothing for 5 s.* A device cannot see its own upload, and a set of queries takes longer than that on a slow line.
- *Give up on the servers 4.4 s after the last answer.* An honest one may wait 3 s for the snapshot, and 4.4 s for its turn. With 6 down it is needed.

**Tests.** `known_bug_1760_…` in `long.rs`. The seeds allow 21 s to a read that meets an outage, for this bug and for [bug 1765](bug-1765-a-partial-outage-is-refused-late.md).
