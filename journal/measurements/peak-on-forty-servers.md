# The peak on forty servers

Can the library's own 40 servers carry 600 retrievals a second with 6 of them down? At `88e7430` they refused half. Now they refuse none.

## How it was run

All figures are measured, with 400,000 documents that fill their slots and do not compress, and 10 writes a second of 256 KiB each. Reads arrive at random
times, nine in ten by skewed popularity and the rest for names just written. The machines were rented AMD EPYC (Zen 5) virtual machines, one for each
node, with 16 four-core relays, a four-core librarian and 3 to 7 load generators. Traffic went through tunnels that use the machines' own cores, and bytes
are counted at the relays' network cards. [`forty-servers.csv`](../../bench/results/forty-servers.csv) has each phase of each run.
Its columns for traffic, cores and memory were read from the machines' counters by a script that was not kept, so the commands below do not reproduce them.
No run lasted until a checkpoint fell due, and the clients of each generator shared one catalog, which was therefore always current.

```sh
lanternfold-trial cluster plan plan --documents 400000 --sizes full --servers HOST... --relays HOST... --librarians HOST
lanternfold-trial cluster run plan HOST --data DIR                        # on each host
lanternfold-trial run --profile plan/writer.toml --trace FILE --start-at UNIXTIME --history FILE --fault 80:kill:0-5
```

Each generator checked every answer that it got, and found no wrong one. Their histories were not checked against one another. The fixes after
`791c18e` include a slightly shorter wait for stragglers and a rewritten multiplication outside the scan, and these runs do not cover them.

## Forty eight-core servers, in one slice

The two versions ran alternately. Shares 0 to 5 were killed at 80 s of 180 (at 25 s of 60 for the old one), and the figures for 6 down include that moment.

| | Healthy: p50 / p99 | 6 down: p50 / p99 | Refused | MB into the relay, healthy / 6 down |
| --- | --- | --- | --- | --- |
| Target | p99 500 ms | p99 800 ms | None | 1.8 below the limit |
| `791c18e` | 283 / 358 ms | 372 / 522 ms | None | 1.81 / 4.8 |
| `791c18e` | 293 / 386 ms | 401 / 627 ms | None | 1.78 / 4.9 |
| `791c18e` | 298 / 418 ms | 372 / 650 ms | None | 1.84 / 4.8 |
| `88e7430`, three runs | 365, 366, 362 a second answered | 310, 305, 308 a second answered | 39% / 49% | 3.1 / 3.2 |

A reader sent 65 KB and received 269 KB. Of their 64 cores the relays used about 15 while healthy and 22 with 6 down. Writes had a p99 of at most 173 ms.
No server took more than 5.1 GB of memory, in an overload either; the limit is 5.6 GB.

**Capacity** is about 780 a second while healthy. With 6 down it was 641 and 634 in two runs of 14 s (just before `8fa9c50`), which is 2.07 times the old version's.
So the peak with 6 down has only 6% to spare. The bottleneck is the scan, which takes 7 of each server's 8 cores.

A lightly loaded library answers in 181 ms, which is mostly one reading of the shard from memory. The same scan took 94 ms when
[three such machines ran alone](../decisions/scan-planes.md), so we suspect that these shared their hosts' memory with each other.

## The fewest cores for 500 ms with 6 down

On 320 cores it is missed, as above. On **480 cores** (80 six-core servers in two slices, `791c18e`, three runs of 55 s) the p99 was 274, 237 and 234 ms while
healthy, and 303, 317 and 307 ms with 6 down in both slices. Nothing was refused, and the relays used about 21 cores. We tried nothing in between; about 400 should do
(extrapolated).

## One more server that is slow

With 6 down and 300 retrievals a second, one more server first shared its cores with as many busy processes, which left its scan about a third of them. Then it was
stopped for 300 ms of each second. The target is 1.3 times the p99 without it. This was run twice, not three times.

| p99 | Without it | Slow | Stalling |
| --- | --- | --- | --- |
| Just before `88105ec` | 251 and 231 ms | 270 ms | 288 ms |
| `791c18e` | 265 and 243 ms | 290 ms | 290 ms |

That is at most 1.25 times, for half as many bytes again. Writes do need that server, and their p99 rose from about 120 ms to 370 or 390 ms while it stalled.

## A crowd of new devices

At the peak, 1,001 new devices each fetched the index and a first document within a minute. All succeeded, and the other readers' p99 went from 356 to 359 ms (one run).

## Elsewhere, and not shown

[The entry on sums](../decisions/sums.md) has the numbers of lanes, 40 ms between relays and servers, bursts, overload and 7 down.

Not run: a peak longer than 3 minutes, paused or cut-off servers at the peak, and readers in browsers at the peak. Two early trials were lost to a mistake in our script for
restarting servers, and three more had their last phase spoiled by it. Those are left out of the figures.
