# 600 retrievals a second on 40 machines

> **Figures of an earlier design,** from before [sums of several widths](../decisions/sums.md) and
> [the plane kernel](../decisions/scan-planes.md). [The capacity guide](../../docs/capacity.md) has the newest.

All measured, with 20,000 documents, TLS, Zipf traffic from 60,000 clients offered open loop, 10 writes/s, and every
answer checked. 40 two-core servers, 24 two-core relays, a four-core librarian and 8 two-core load generators, all Zen 5
virtual machines. They shared their hosts (10-18% of their time was stolen), their traffic went through tunnels that run
on their own cores, and their speeds differed by a factor of two. The library was generated in place. The commit is `8a6be69`, of
4 January 2027, unless said otherwise. **The raw data of these runs was not kept,** so their figures, the 143 ms among them,
cannot be checked again.

```sh
lanternfold-trial cluster plan plan --servers HOST... --relays HOST... --librarians HOST --documents 20000 --sizes mixed
lanternfold-trial cluster run plan HOST --data DIR                                     # on each host
lanternfold-trial run --profile plan/writer.toml --rate 600 --writes 10 --seconds 300 \
    --seed 7 --part I/8 --start-at UNIXTIME --history part-I.jsonl               # on each generator
```

## Healthy

| Documents | Seconds | Refused | p50 | p99 (target 150) | Worst 10 s | Uploads' p99 (target 1,000) |
| --- | --- | --- | --- | --- | --- | --- |
| Mixed sizes | 300 | 0 | 69 ms | **143 ms** | 164 ms | 166 ms |
| All full (commit `ac07eb6` and a little later) | 45 | 0 | 105 ms | **197 ms, a miss** | 261 ms | 227 ms |

A reader sent 10 KB and received 268 KB a retrieval, and spent 5 ms of CPU.

Earlier runs with full documents and 16 relays were worse: a p99 of 280-370 ms at first, 590-620 ms ten minutes later,
and twice, with experimental builds, refusals. [relay.md](../decisions/relay.md) has what was changed. Those three later runs used
builds with timing probes and without link-time optimisation, and the hosts' load varied, so we cannot say how much each
of these mattered.

**The bottleneck with full documents is the servers' CPU.** Of a machine's 2 cores, 0.2 were stolen and 0.6 went to
messages (the tunnel, the kernel, TLS). The scan had the other 1.2 and needed 1.07: it made about 110 G multiply-adds in a
CPU-second, where the same kernel alone on the same machines makes 170-250. We tried the kernel's variants under that
very load, picking one at random for each unit of the scan, on four servers (medians):

| Variant | G multiply-adds in a CPU-second |
| --- | --- |
| Strassen and Winograd, sums in 512 KB (kept) | 104-115 |
| The same, sums in 128 KB / 256 KB / 2 MB | 87-106 / 108-116 / 109-120 |
| The same, prefetching twice as far | 97-120 |
| The plain product | 60-68 |

We had guessed that the tricks would gain nothing on Zen 5, whose multiplier is twice as wide. At these batches (60-190)
they seemed the difference between holding the load and not. Most of that was [a fault in the plain product](../decisions/scan-kernel.md#on-zen-5),
found later; beside the repaired one they gain 10 to 18% at batches of 64 and 128. With mixed sizes the bottleneck is the slowest relay instead.

## With faults

Mixed sizes, one run of 170 s, each fault for 20 s.

| Fault | Failed | p50 | p99 of the worst 10 s (target 250) |
| --- | --- | --- | --- |
| None | 0 | 77 ms | 139 ms |
| 6 servers killed | 395 refused as overload | 201 ms | **a refusal** |
| 6 paused | 0 | 203 ms | **675 ms** |
| 6 cut off | 0 | 177 ms | **483 ms** |
| 6 down from the start (a later run, 70 s) | 0 | 145 ms | **about 520 ms** |
| One server 400 ms slower | 0 | 70 ms | 166 ms, as when healthy |
| One relay killed, then another paused | 0 | 69 ms | 554 ms |

**The target with 6 down is missed.** Every retrieval then needs all 34 that remain, so it is as slow as the slowest of
34 crowded machines at that moment, where a healthy library simply does not ask its worst 4. No choice of servers or
hedge is left to make. We tried letting the scan rest between small batches, so that it would leave the hosts more room,
switching every 10 s within one run: the p99 was 319-393 ms without, 367-398 resting as long as it worked, and 286-366
resting twice as long, which is no difference. What would help is machines that do not stall, or a second replica.

The 395 refusals came in one episode, when the median wait rose past 800 ms. A server that falls behind turns queries
away, and with none to spare that failed the retrieval, though 33 others had done their work. The relay now asks such
a server again (`crates/net/tests/answers.rs`). That change has not been measured on these machines.

## A caseworker's link

During the five-minute run, 500 times `lanternfold get` as a new process, so connecting is included, over 30 ms and
20 Mbit/s *each way* (harsher than the 100 down and 20 up asked for): p50 439 ms, **p99 525 ms** (target 1,000), worst
618 ms, and 1,029 ms for the first, which also fetched the catalog. Packets were 60 KB, which flatters TCP's slow start.
[query-shape.md](../decisions/query-shape.md) has 100/20 and 25/3 Mbit/s.

## Power loss

Under 300 reads and 30 writes a second, all 40 servers and the librarian lost power together, twice, dropping whatever
they had not synced. Requests were refused within 4.8 s while they were down, and all succeeded again 3-4 s after they
were started. The histories of all the runs on that library, 317,383 operations, were then checked as one: every read was
explained, every name was linearizable, and no acknowledged write was lost.

That check first reported thousands of reads that missed a write acknowledged some 20-45 ms before, all between different
generators and none within one. Measured by round trips, the generators' clocks were up to 75 ms apart. We did not allow
more error. We corrected each history by its measured offset, and *narrowed* the allowance from 20 ms to 5.

It also showed that the librarian's housekeeping commits made the checker believe in unrecorded writers, and so skip
linearizability. Hence `check --complete`.
