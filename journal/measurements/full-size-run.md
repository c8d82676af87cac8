# The whole library: 400,000 documents

> **Figures of an earlier design,** from before [sums of several widths](../decisions/sums.md) and
> [the plane kernel](../decisions/scan-planes.md). [The capacity guide](../../docs/capacity.md) has the newest.

**Target:** 600 retrievals/s with no refusal and a p99 of at most 500 ms, through the loss of 6 shares, on at most 1,000
server cores. **Narrowly missed.** On 960 cores none of 108,430 retrievals was refused. The p99 was 299 ms while
healthy, **546 ms with 6 servers of each cell down**, and 512 ms over the whole run. No answer was wrong in any run.

**The 546 ms is for a milder fault than the target's.** Every cell had 6 servers down, but not the same 6, so two of the three
slices still had 35 shares and one to spare. The loss of 6 whole shares was not measured on 960 cores.

All figures are measured, with 400,000 documents that all fill their 256 KiB, 10 writes/s, and a server on each four-core
AMD EPYC (Zen 5) virtual machine. The library was generated in place, and did not pass through the librarian. Traffic went
through tunnels that use the machines' own cores. There were two sittings, whose machines differed greatly in speed, and
each run was made once. The figures are in `bench/results/full-size-*`.

```sh
lanternfold-trial cluster plan plan --documents 400000 --sizes full --slices 3 --replicas 2 \
    --servers HOST... --relays HOST... --librarians HOST
lanternfold-trial cluster run plan HOST --data DIR                                     # on each host
lanternfold-trial run --profile plan/writer.toml --rate 600 --writes 10 --seconds 180 \
    --seed 7 --part I/2 --start-at UNIXTIME --history part-I.jsonl               # on each generator
```

## Four layouts at 600/s

Partway through each run the servers of shares 0-5 were killed in every cell (the last run's two exceptions are below).

| Sitting | Server cores | Slices × replicas | Healthy: p50 / p99 | 6 down: p50 / p99 | 6 down: refused |
| --- | --- | --- | --- | --- | --- |
| First | 480 | 3 × 1 | 93 / 131 ms | 332 ms / a refusal | 967 of 35,071 |
| Second | 640 | 4 × 1 | 206 / 329 ms | 855 ms / a refusal | 10,573 of 47,959 |
| Second | 640 | 2 × 2 | 286 / 534 ms | 800 ms / a refusal | 3,235 of 36,067 |
| Second | **960** | **3 × 2** | 155 / **299 ms** | 319 / **546 ms** | **0** of 48,217 |

The first sitting (`9a2b5c0`) had 30 relays and 8 load generators. The second (`67e5e49`, and `ad58298` for its last run) had 16
and 2. Healthy parts lasted 19 to 59 s, and the rest 59 to 80 s.

**The run on 960 cores** lasted 180 s. The servers were killed at 50 s and started again at 130 s, and from 140 s the p99 was
363 ms. Its worst 10 s had 592 ms. No write was refused, and their p99 was 459 ms. A reader sent 34 KB and received 269 KB
a retrieval. One relay lost 38% of its time to its host throughout, and [caused no refusal](../decisions/choosing-a-relay.md).

Two of its machines never came up, so that cells 1 and 2 each lacked a server from the start. In those cells we killed
only five more, since with 7 down a cell rightly refuses writes. So every cell had 6 down, but two of the three
slices had 35 shares, two of them with one replica. Three machines had eight cores and two servers each.

Each library's operations were checked as one history, corrected by the generators' measured clock offsets with 5 ms allowed.
Every read was explained, and the checkers found no violation. But they then excused every refusal for overload, which was the
reason for all refusals except 27 in the 4 × 1 run that missed their deadline. We count them as failures: the peak is what the
library is for.

## The bottleneck: the scan of the slowest servers

| On 960 cores, a machine's mean | Cores busy, of 4 | Of those, scanning | MB/s in / out | Memory |
| --- | --- | --- | --- | --- |
| Server, healthy | 3.8 | 3.5 | 1.2 / 8 | 1.6 GB |
| Server, 6 down | 3.8 | 3.4 | 1.2 / 10 | 1.6 GB |
| Relay | 1.8 | | 116 / 15 | 0.2 GB |
| Librarian | 1.2 | | 19 / 82 | 0.6-1.1 GB |
| Generator | 2.3 | | 81 / 12 | 0.5 GB |

Servers scan without pause at any of these rates, and the batch grows with the load. With 6 shares down a retrieval
needs every share that remains, of every slice, so the slowest sets the pace.

**More cores did worse in the second sitting than fewer in the first.** In the first, servers made 226 to 297 G multiply-adds in
a second of scanning. In the second we stopped the library and ran [the kernel alone](../decisions/scan-kernel.md) on all 160
machines at once. At a batch of 64 the median thread made 196 G a second, the slowest 134 and the best 320. So the machines
were slower, probably from sharing their cores with each other. We could not run both commits on the same machines.

**Replicas or slices.** On the same 640 cores with 6 down, four slices answered 467/s. Two slices of two replicas answered
547/s, because a relay leans on the quicker replica, and it is the slowest pair that sets the pace. But each server has
twice as much to read, so the healthy wait was longer. Near the limit, replicas look the better buy. That rests on one run of each,
and after the run with four slices some tunnels to two of its servers were reported silent, one of them a relay's.

**Why 546 ms.** From the 547/s, 960 cores can answer about 800/s. A turn grows as 1 / (1 - load), so at three quarters of that it is
about four times as long as with no load, and more on the slowest pair.

## How few cores would do

Extrapolated. On the second sitting's machines, about **750** to refuse nothing with 6 down and **1,050** to keep the p99 under
500 ms. On the first's, about 600 and 800; there 480 were plenty while healthy, and with 6 down held 450/s with a p99 of 381 ms,
but refused 9% of 500/s. See the [capacity guide](../../docs/capacity.md).

## An ordinary day

In the first sitting, the same documents in one slice on 40 machines (160 cores, a shard of 4.4 GB each) and 14 relays,
healthy, with one write a second and 10 s a step. Nothing was refused, and the checkers found no violation.

| Offered a second | 60 | 100 | 140 | 180 |
| --- | --- | --- | --- | --- |
| p50 / p99 | 166 / 203 ms | 169 / 215 ms | 169 / 211 ms | 187 / 220 ms |

The wait hardly moves, because it is mostly the time to read the shard from memory once. Three slices halve it.

## Wrong guesses, and what is not shown

- From the [one-cell run](one-cell-run.md) we expected 480 cores to stop near 400/s even when healthy. They did far better.
  From those we then told people to plan with 640 cores, and 640 refused a fifth of the peak. A rented core is not a unit.
- Not run: six slices on the 960 cores, mixed sizes, a peak longer than 3 minutes, and a checkpoint under load (one is due
  after 12,500 changes, and no library here had more than 2,327).
