# One share of ten million documents at the peak

## The problem

Two [runs on many machines](../measurements/ten-million.md) failed for things that one share shows. The index's scan fell behind at half of the peak, and workers took 4 to 6 minutes to load.
So the example [`one_share`](../../bench/README.md#one-share-of-ten-million) now starts one real server and its workers on the real share, 24 GB in 147,000 files, and plays 39 peers, 80 relays and a librarian.
The program of `d5d8acfe` failed there as it had on the machines.

All figures are from 12 virtual cores of a Zen 4 machine with a load of 40 to 500, over loopback, with the files in memory. Each load is one run of 4 to 15 s ([raw](../../bench/results/one-share.txt)).
Waits are medians in ms. A query asks for two sums, the least with 6 servers down. Every answer was compared with the same query's when it was alone, and those were the same for all programs and layouts.
Look-ups were compared only until the first write. Left out: tunnels, checkpoints, long uploads, and writes to the index.

## What each kind costs

A scan goes round for whoever waits, so it fills any cores that it has. Its cost below is that in large batches, where more waiting gains no more. The limit is the multiplier's, 590 G a second [on a core](packed-kernel.md).

| | At the peak | Messages at the server, ms each | Scanning, ms each | Its limit | Cores at the peak |
| --- | --- | --- | --- | --- | --- |
| A plain read | 600 | 0.7 | 12, on workers | 7.5 | 0.4 and 7.2 |
| A long read, of 16 ranges | 25 | 14 | About 70, on workers | 26 | 0.3 and 1.8 |
| A search: 6 sets by hands, 3 of records, a look-up | 60 | 11 | About 35, at the server | 18 | 0.7 and 2.1 |
| A look-up | 600 | 0.4 | 0.8 alone, at the server | 0.35 | 0.2 and 0.5 |
| A write | 10 | 13 | | | 0.1 |
| The relays' 160 calls for the status, and upkeep | | | | | 0.1 |

The kernel is four fifths of a worker's time, so little was left to gain there. With half of the peak on half of the cores, 4 for the server and 8 for two workers, nothing was refused:

| A plain read | A look-up | A round by hands | One of records | 16 ranges |
| --- | --- | --- | --- | --- |
| 110, p99 178 | 16, 52 | 345, 639 | 27, 72 | 1,755, 2,194 |

The whole peak on 24 cores has the same batches, and so should wait half as long. That was not run. On 12 cores it was an overload, which was shed.

## The index's scan

A hand has 12 piles of 4 packs, and a unit was 1,024 columns of all piles. So each call to the kernel had 32 tiles, and under two fifths of the scan's time was multiplying. The rest went on following pointers to each query's
coefficients, preparing matrices, and clearing, draining and adding sums. The common stripes had a circle of equal weight, which went round every few milliseconds for a handful of queries.

The shares of samples are from runs with somewhat different loads.

| Change | What it gained by itself |
| --- | --- |
| A unit is a whole lane of 12 piles | Not timed apart. The kernel alone is no quicker for it. Following pointers and preparing fell from 12% of the server's samples to 3 or 4 |
| A hand's common stripes are one more pile of its turn | Not timed apart |
| A query's coefficients are one allocation for each pile, where they were 20 | The allocator fell from 8% of the server's samples to 3% |
| [Rows come by way of the L2 cache](packed-kernel.md) | The kernel alone on 4 packs, ms for a GB: 103 to 64 at a batch of 8, 135 to 94 at 16, 152 to 127 at 32, and the same from 48 |
| A snapshot's fingerprints are made from the last one's | They were 2% of the samples, and 9 ms that each new snapshot's queries waited |

| A round by hands | Before | **All of those,** twice | And a pass for each half of the hands |
| --- | --- | --- | --- |
| 6 searches a second, on 8 cores | 123 | 60, 74 | 119 |
| 60 | 334 | 111, 86 | 161 |
| 60, and 600 look-ups and 10 writes, on 5 cores | 1,218 | 190, 252 | 326 |
| The same on 4 | | 631, 650 | 544 |
| On 3 | | Over 2,400 and rising | The same |

In the last column (`archive/hands-in-two-passes`) a unit is one lane of one hand, in a single call of 48 packs. That took the work around the kernel from 27% of the samples to 15, but reads every pile twice.
We had calculated that it would win from a batch of 24. It won nothing clear, though the machine's load was 500 for it and 90 to 340 for the others.

**The index stays on the server.** Workers need about 9 cores to keep up with the peak at all, and should have 16. The index would take 4 of those, and add 47 MB a second to what the server receives.
It would be the better place with 20 cores of workers, since a server whose host takes over 2 of its 8 cores still falls behind.

## Loading

The link was held to 200 MB/s, at which 19.9 GB take 99.5 s. Times are from the server's start.

| Seconds | It has its pieces and catalog | Plain reads | Everything | Of that, on the link |
| --- | --- | --- | --- | --- |
| One worker, before | 15.5 | 43 | 153 | 138 |
| Three updates of 16 pieces under way, where there was one of 32 | 13.9 | 36 | 126 | 113 |
| **And shelves that grow by up to 2,048 pieces, and 16 pieces read at once at the start** | 8.9 | 31 | 115 | 106 |
| Two workers in two slices, before, twice | 13.2, 14.7 | 36, 37 | 126, 130 | 113, 115 |
| The same, now | 9.3 | 32 | 115 | 106 |
| With no limit on the link | 7.8 | 15 | 41 | |

The second sitting had two workers in *one* slice. Each was sent everything, so its limit was 200 s and not 100, and each scanned all bytes for half of the queries.

- An update that is sent ahead may pass the one before, and is then refused. The server sends it again in its turn, so the worker did not change.
- A piece that is read for the workers now counts as checked. Before, the disk gave all 15.5 GB twice. That was not timed, since the files were in memory.
- A worker that fell a step behind another lost its last shelf before it had the next, and unpacked all of it. It now keeps its packs, but for pieces that are dropped. We found that by reading, and did not time it.

## What stands in the way

- **The server's link.** Each sum that relays ask of a server is 67 MB a second at the peak, and they need two.
- A pile's 4 packs still cost a third more than a long run of packs does. Fewer piles would need other hands.
- A plain read takes 1.6 times the multiplier's time. These virtual cores probably share their pipes in pairs.

## What we got wrong

- We took the peak for 180 sets a second. That was half of it, by hands alone. A server gets 540.
- We had timed hands with every search arriving at once and no common stripes, which showed neither fault.
- We took the mended fault for most of the time to load. With it mended, two slices were already within a fifth of their limit.
