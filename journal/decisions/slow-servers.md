# Which servers are slow

**The problem.** The slowest few machines set every wait, and no operator could see which they were. With ten of 40 servers stopped for 200 ms in each second, `doctor` said that nothing was wrong.
Each node spoke only for itself, and a process that is stopped notices nothing.

**What was chosen.** Each relay times its own queries, and puts a minute's figures and a verdict for each share into its status. The doctor names a server if more relays find it slow than clear it.
[The guide](../../docs/monitoring.md#slow-servers) has the rule.

## The options

Only the last two rows were built. The others fell to the reason beside them.

| Way to tell | Why not |
| --- | --- |
| The median wait | A stall of 200 ms a second does not move it. Even the mean went only from 18 ms to 27 |
| How often it is last | Relays go on without a late server, so it is seldom last: 2 to 4% for the stutterers, and 2 to 4% for the others. It is shown, and not judged |
| How seldom it is asked | The two that are slowest by a millisecond are left out as steadily as one that takes a second |
| The share of its calls that are late | A relay asks others while a server is silent, so under load a stall makes few calls late. And one long stall makes a run of them |
| The time of the relay's `GetStatus` | It needs no reads, but shows neither a thin link nor a slow scan |
| A fixed limit on the wait | It names every server of a busy machine |
| The time for which it was overdue, with 8 bad seconds of 20 | At 3 reads a second for each relay, only 45% of a stutterer's seconds have a query in the stall. It named 6, 9 and 8 of the ten after 20, 25 and 30 s |
| **The same, with 6 where most servers have no bad second** | See below |

**A wait that is cut off says little.** A read ends with its last needed answer, and cancels the rest, so a link that takes 700 ms would look like one that takes 25. A relay therefore lets one unneeded
query of each server run to its end, and then rests for as long as that took. That one stands for those that were cancelled meanwhile. With waits of 200 ms it is at most 2.5 answers a second for each server and relay,
most of which were on their way already. It does not change whom the relay asks.

**Privacy.** A server that is about to lie would like to know whether its query is a probe, and may read the relay's status first. The tallies cannot tell it: they take probes and readers' retrievals alike,
take each only when it is over, and change only when a second ends. A relay that serves one reader keeps none.

## What was seen

40 servers and 3 relays shared three cores of a machine with a load of about 180, at 10 reads a second, in the development build. The doctor was asked every 5 s.

| Fault | The doctor named |
| --- | --- |
| None, for 20 s | Nobody |
| Ten servers stopped for 200 ms in each second | Five of them after 15 s, seven after 20, and just those ten from 25 s on |
| That ends | Six after 5 s, one after 10, and nobody from 15 s on |
| One server's link held to 0.5 Mbit/s, where the others sent over 1 | That one, from 10 s on |

That is one run, from before relays priced their spare servers. The slots had 64 KiB.

**A wrong guess.** We expected "how often it is last" to be the sign. It is that only when nothing is spare.

**What is left.** An idle library sends half a probe a second, which is too few to catch a stall. If over half of the servers are slow, they are the norm. The doctor does not know a slow disk.
