# Do more machines give more retrievals?

**Target:** the 5 GB library on nearly 1,000 small machines at 6,000 retrievals/s, with a p99 of at most 500 ms and 80% of
one cell's rate per server. **Not met.** We planned 19 cells on 997 machines. After a request for 177 had failed we
asked for only 159, and ran up to 8 cells. Those reached 4,000/s in a short step, 71-83% of one cell's rate per server. A longer run at that rate
missed the p99 for one slow relay, and with 6 shares dead it was overloaded. No answer was wrong.

![Retrievals a second against replica cells, and wait against load](../docs/images/scaling.png)

Measured at commit `9a2b5c0`, with 20,000 documents that all fill their 256 KiB, generated in place, on four-core AMD EPYC
virtual machines with GFNI. For each cell there were 10 machines with four one-core servers each, 7 relays and 2 load
generators, and each library had a librarian: 8 cells are 320 servers on 80 machines, and 153 machines in all. Traffic
went through tunnels that use the machines' own cores, and such machines can differ by a factor of two. There was only one
write a second, because the librarian [then](replica-writes.md) sent each to every replica: 84 MB for 8 cells. Each run was made once.
The figures are in `bench/results/wide-*`.

## Healthy, in steps

Steps of 6 s, made with `bench/steps`. The four smaller libraries ran at the same time on separate machines, and then
the 8 cells on all of those. A cell of the table is the p99, or the share refused where that is over 1%.

| Offered a second, for each cell | 400 | 500 | 600 | 700 | Highest within 500 ms | Most answered a second |
| --- | --- | --- | --- | --- | --- | --- |
| 1 cell | 117 ms | 147 ms | 204 ms | 348 ms | 700 | 790 |
| 1 other cell | 126 ms | 199 ms | 242 ms | 506 ms | 600 | 790 |
| 2 cells | 107 ms | 188 ms | 335 ms | 10% | 1,200 | 1,390 |
| 4 cells | 116 ms | 189 ms | 288 ms | 4% | 2,400 | 2,900 |
| 8 cells | 162 ms | 260 ms | 531 ms, 2 refused | 6% | **4,000** | 5,450 |

The steps are coarse: the limit of 8 cells lies a little under 4,800/s, and that of one cell at 700/s or more. By the
most answered, 8 cells keep 86% of one cell's rate per server. Offered 6,000/s they refused 9%. A reader sent 10 KB and
received 267 KB a retrieval at every size.

## 4,000/s for 50 s, with 6 shares killed halfway

All 8 replicas of shares 0-5 were killed, 48 servers.

| | Refused | p50 | p99 |
| --- | --- | --- | --- |
| Healthy | 311 of 96,055 | 141 ms | **756 ms** |
| 6 shares down | 1,535 of 95,817 | 420 ms | **a refusal** |

**The healthy half missed because of one relay.** One of the 56 lost 47% of its time to its host. Each generator's clients
share one connection to each relay, and all 311 refusals came on one connection of each; over the other 55 the p99 was
236 ms. Readers [do not leave a relay that is only slow](relay.md), so with fewer than 100 relays one bad machine owns
the p99. That decision should be looked at again.

**With 6 down the servers were full.** The remaining 34 shares must each answer all 4,000, as many as each answered at
4,800/s when healthy. We did not find the rate that holds; by the [capacity guide](../docs/capacity.md) it is about 3,800/s.

All 377,614 operations on the 8 cells were checked as one history, corrected by measured clock offsets with 5 ms
allowed, and so were those of each smaller library. Every read was explained, no promise was broken, every refusal was
for overload, and no write was refused. Linearizability is not promised with replicas, and was not checked there.

## The bottleneck: the servers' CPU

| 8 cells at 4,800/s, a machine's mean | Cores busy, of 4 | Stolen | Scanning | MB/s in / out |
| --- | --- | --- | --- | --- |
| Four servers | 3.5 | 0.4 | 2.1 | 2.5 / 183 |
| Relay | 1.9 | 0 | | 262 / 24 |
| Librarian | 0.3 | 0 | | 0.4 / 85 |
| Generator | 1.4 | 0 | | 77 / 3 |

A server made about 210 G multiply-adds in a second of scanning, and spent 0.65 ms on each query's messages, tunnel
included. Those costs, and a relay's, are nearly the same for 1 cell as for 8: nothing on the read path grew with the
library. What does grow is the librarian's traffic and the wait for a write, 50 ms for one cell and 170 ms for 8.

Most of the loss against one cell is there at 2 cells already. Our guess, untested, is the packing: replicas of one share
sat on the same machine, so a relay's choice between them could not avoid a slow one.

## Not shown

Anything over 153 machines or 320 servers. In proportion, 6,000/s takes 12 such cells while healthy, and 13 or more with 6
shares down.
