# Bug 1765: an outage of servers that still run can be refused after more than 5 s

**Open.** Found by [restoring the simulation's limit of 5 s](../measurements/loosened-simulation.md), in 3 of 200 fresh seeds with open readers. No node was hostile, and no answer was wrong.

| Seed | The read took | What happened |
| --- | --- | --- |
| 1002404105 | 6.1 s, and succeeded as the outage ended | Two servers of ten were down. A third could be reached, but was cut off from the others and from the librarians. The relay gave up after 3.5 s, and the reader waited for that server itself |
| 1002404244 | 5.7 s | The servers were starting again after a blackout, and too few became ready |
| 1002404243 | 5.2 s, of which 5.05 in the outage | Every server fell deaf just as a long read without a relay had begun |

**Cause,** for the first. A server that lacks the snapshot waits 3 s for it before it refuses, and shows signs of life meanwhile. Each route meets that wait anew. The other two were not traced.

**Why it stays.** No fix was tried. Such a server looks like one that is about to catch up, and with 6 down a read needs that one.

**Tests.** `known_bug_1765_…` in `stalls.rs` tells the first story. It takes 6.8 s with one relay, and 11.9 with two. The seeds count such reads, and fail on them only at 21 s, or at 5 s if too many servers have stopped outright.
