# Do more machines give more retrievals?

> **Figures of an earlier design,** from before [sums of several widths](../decisions/sums.md) and
> [the plane kernel](../decisions/scan-planes.md). [The capacity guide](../../docs/capacity.md) has the newest, and [a later run](six-hundred-machines.md) had 628 machines.

**Target:** the 5 GB library on as near 1,000 small machines as can be had, at 6,000 retrievals/s with a p99 of at most 500 ms,
and with 80% of one cell's rate per server. **Missed.** We had 254 machines, which ran 16 cells. They held **4,800/s** with a p99 of
372 ms, and **4,400/s with 6 servers of each cell dead**. That is 70% and 92% of one cell's rate per server. No answer was wrong.

That many machines could not be had. We got 179, and later 77 more; two of these 256 were faulty. At 2 to 3 s for each machine,
starting 1,000 would have taken all the machine time that we had,
so we did not try.

![Retrievals a second against replica cells, and wait against load](../../docs/images/scaling.png)

All figures are measured, with 20,000 documents that all fill their 256 KiB, generated in place, on four-core AMD EPYC (Zen 5)
virtual machines. A cell was 10 machines with four one-core servers each. Traffic went through tunnels that use the
machines' own cores, and such machines differ by a factor of two. Each run was made once. The figures are in `bench/results/wide-*`.

## 16 cells

Commit `ad58298`: 632 servers (8 of the 640 were on the faulty machines), 75 relays, 20 load generators and a librarian, with
10 writes/s. One cell with 5 relays ran the same commit just afterwards, on other machines. Steps lasted 8 to 10 s, and were
made with `bench/steps`. Each entry of the table is the p99, or the percentage refused where that is over 1%.

| Offered a second, for each cell | 190 | 285 | 356 | 430 | 500 | Highest within 500 ms | Answered when overloaded |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 cell | 174 ms | 207 ms | 246 ms | 483 ms | 4% | 430 | 466-485 |
| 16 cells | 260 ms | 368 ms | 780 ms, 5 refused | 12% | 22% | **4,800** (below) | 6,000-6,800 |

| The same with 6 shares dead | 200 | 250 | 275 | 300 | 350 | Highest within 500 ms |
| --- | --- | --- | --- | --- | --- | --- |
| 1 cell | 292 ms | 300 ms | | 447 ms | 2% | 300 |
| 16 cells | 304 ms | 384 ms | 497 ms | 602 ms (below) | | **4,400** |

The healthy steps were meant to be 5% higher, but one generator missed the start. The steps are coarse: healthy, the
limit lies between 4,800 and 5,700/s, or 70 to 83% of one cell's rate per server. By what is answered under overload it is 80 to 88%.

One cell with 6 dead had a last step of 400/s, and refused 529 of 4,173 retrievals. Our script stopped most servers a moment
before that step ended, which accounts for 149 of those refusals and for one refused write.

**The peak** was 4,800/s for 65 s. At 25 s the servers of shares 0-5 were killed in every cell. Four cells already lacked
another share, and there we killed five, so each cell had 6 servers down, but not all the same 6. A relay can take a share from
another replica, so for the relays of those four cells this was milder than losing 6 whole shares.

| | Refused | p50 | p99 | Writes: p50 / p99 |
| --- | --- | --- | --- | --- |
| Healthy | 0 of 115,356 | 203 ms | **372 ms** | 352 / 726 ms |
| 6 down | 0 of 191,677 | 307 ms | **602 ms** | 1,167 / 3,423 ms |

With 6 down a write waits for every one of 544 servers, twice, and [copies pass through](../decisions/replica-writes.md) busy
siblings. No write was refused. At 4,400/s, with writes that only added documents, their p99 was 650 ms.

All 774,244 operations on the 16 cells were checked as one history, corrected by measured clock offsets with 5 ms
allowed. Every read was explained, and none returned wrong or stale bytes. **Refusals were counted but not judged,** because the history
did not say which nodes were down when. So this run does not show that promise 3 was kept. There were 43,915 of them, all in the
steps from 5,700/s up. Linearizability
is not promised with replicas, and was not checked there. A reader sent 12 KB, counting second tries, and received 269 KB a retrieval.

## The bottleneck: the servers' CPU

| 16 cells at 5,700/s, a machine's mean | Cores busy, of 4 | Stolen | Scanning | MB/s in / out |
| --- | --- | --- | --- | --- |
| Four servers | 3.5 | 0.4 | 2.2 | 6 / 115 |
| Relay | 2.1 | 0.3 | | 233 / 22 |
| Librarian | 1.5 | 0 | | 3 / 60 |
| Generator | 2.1 | 0.2 | | 78 / 3 |

A little over half of a server's machine goes to the scan, and the rest to sending 87 KB for each query. At 430/s for each
cell, one cell's machines had 2.3 cores left for the scan and these had 2.1, as their hosts took more and the tunnels cost more.
Near the limit so small a difference doubles the wait. The relays lost more too: 6% of their time against under 1%, and one lost 45%.
Nothing on the read path grew with the number of cells.

**One-core machines are a poor buy here.** One cell on 40 of them (servers of `6ceeed7`) held 318/s, against 430 on ten four-core
machines, and with 6 dead it had a p99 of 527 ms at 227/s. Half of each core was left for the scan. Our own messages took 12%.

## The first sitting: 8 cells

Commit `9a2b5c0`, on 153 machines that were about half as quick again, with 7 relays for each cell, one write a second and steps of 6 s.

| Offered a second, for each cell | 400 | 500 | 600 | 700 | Highest within 500 ms | Most answered a second |
| --- | --- | --- | --- | --- | --- | --- |
| 1 cell | 117 ms | 147 ms | 204 ms | 348 ms | 700 | 790 |
| 1 other cell | 126 ms | 199 ms | 242 ms | 506 ms | 600 | 790 |
| 2 cells | 107 ms | 188 ms | 335 ms | 10% | 1,200 | 1,390 |
| 4 cells | 116 ms | 189 ms | 288 ms | 4% | 2,400 | 2,900 |
| 8 cells | 162 ms | 260 ms | 531 ms, 2 refused | 6% | 4,000 | 5,450 |

A run of 50 s at 4,000/s then missed: healthy it refused 311 of 96,055 with a p99 of 756 ms, and with 6 shares dead it refused 1,535
of 95,817. The checkers found no violation, but they then excused every refusal for overload. That sitting showed two faults of design, both since repaired:

- All the healthy refusals came from one relay of 56, which lost 47% of its time to its host. Now [readers get around
  it](../decisions/choosing-a-relay.md). The second sitting had such a relay too, and no refusal at its peak.
- The librarian sent every write to every replica, 84 MB a write. Now [replicas copy from each other](../decisions/replica-writes.md),
  and for 16 cells at 10 writes/s it sent 60 to 86 MB a second.

## Not shown

Anything over 254 machines or 632 servers. In proportion, 6,000/s takes 20 of the second sitting's cells while healthy and
22 with 6 shares down, which with their relays is about 320 machines.
