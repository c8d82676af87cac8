# Bug 59: the audit's one tracer stalled sound servers

**Fixed.** The product was not at fault.

**How it showed.** The audit's `replica_acknowledgments` had writes refused with 34 sound servers in each cell, in 2 runs of 2.

**The cause.** One `strace` was attached to 120 servers, and stopped each at every system call. Some were silent for 2 s, and rightly counted as down.

**The fix.** Each server is started under a tracer of its own, which stops it only at the calls that are counted (`testing/audit/probes.py`). No limit, claim or fault changed.
It replaces an earlier fix, which attached a tracer to each running server and read the traces while they were being written. A review made within the project, apart from
the code, found it as strict as the old scenario: with `fsync` disabled on 7 servers, all 21 uploads were reported as synced on only 33.

**The test** is the scenario itself: `testing/audit/run acknowledgments replica_acknowledgments`.

**The cost.** The scenario restarts every server, and waits 6 s more.

**Tried again.** A review made within the project, apart from the code, read the change and found it as strict: the claims are the same, and a line that a tracer loses can only make one fail. It ran `acknowledgments`,
`replica_acknowledgments`, `moving_outage` and `restless` once, with slots of 16 KiB on 4 busy cores. All four were kept, and 20 and 24 uploads were traced to the disks.
