# The wait on a caseworker's line

Our benchmarks had measured readers beside a relay, who shared a catalog that was always current, on connections that were always warm. A
caseworker has none of that. [The benchmark](../../bench/README.md#a-caseworkers-line) now gives devices a line each, and has them read once in 100 s.
[One round trip](../decisions/one-round-trip.md) has the design that is measured here.

**In short:** the line now adds 57 ms to a retrieval, as it does to a plain download, where it had added 285. But 40 eight-core servers with 6 paused are at
the edge of their capacity, and there `6d66ec2` did **worse** than `8ac5056`. That has since been [mended in part](#after-the-fix-at-a-quarter-of-the-size), and measured at a quarter of the size.
[Even queues](../decisions/even-queues.md) has the causes, and [three versions](three-versions.md) the newest figures.

## How it was run

All figures are measured, and are of `6d66ec2` unless they say otherwise. The library had 400,000 full documents on 40 eight-core AMD EPYC (Zen 5) virtual
machines. Those were 40 ms from 16 four-core relays, a four-core librarian and 24 two-core generators. Traffic went through tunnels that use the machines'
own cores. This is one sitting, on slow machines: they answered about 730 retrievals a second while healthy.

A run had 600 reads and 10 writes a second for 100 s, with 6 servers paused from second 40. Each held a checkpoint, which began between seconds 32 and 68.
The versions ran alternately. 980 devices had a line of 100/20 Mbit/s and 625 one of 25/3, both with 30 ms, packets of 1,500 bytes and cubic. 1,000 were beside
the relays, and the *crowd* of other clients shared 288 devices there. A run has about one read for each device, so its p99 rests on a few reads.

```sh
bench/caseworkers-tables show bench/results/caseworkers     # every table, from the raw data
```

## The peak

Median / p99 in ms, for runs a, b and c. *Healthy* is the first 36 s, and *6 paused* all the rest.

| Readers | Version | Healthy | 6 paused |
| --- | --- | --- | --- |
| 100/20 Mbit/s | `6d66ec2` | **411 / 504, 444 / 559, 467 / 568** | 1,144 / 3,236, 945 / 2,810, 1,612 / 3,301 |
| | `8ac5056` | 705 / 847, 738 / 1,022, 759 / 942 | 973 / 1,390, 1,106 / 1,619, 1,083 / 1,704 |
| 25/3 Mbit/s | `6d66ec2` | 482 / 580, 511 / 621, 540 / 637 | 1,260 / 3,372, 1,042 / 2,834, 1,684 / 3,387 |
| | `8ac5056` | 829 / 1,049, 867 / 1,019, 892 / 1,040 | 1,067 / 1,478, 1,208 / 1,829, 1,220 / 1,814 |
| Beside a relay | `6d66ec2` | 352 / 449, 387 / 492, 412 / 492 | 1,095 / 3,243, 902 / 2,829, 1,536 / 3,332 |
| | `8ac5056` | 421 / 663, 452 / 634, 478 / 687 | 634 / 997, 750 / 1,359, 758 / 1,239 |

A plain download of 256 KiB on the same lines, from a relay's machine during the same runs, took 176 / 275 ms at 100/20 and 191 / 284 at 25/3. From a sender with BBR it took 56 / 76 and 120 / 144.

| | `6d66ec2` | `8ac5056` |
| --- | --- | --- |
| Refused, of about 60,000 reads | **14, 1, 1,667** | None |
| p99 at 100/20: the whole run | 3,174, 2,729, 3,269 | 1,349, 1,595, 1,597 |
| The same for its worst 10 s | 3,346, 2,991, 3,434 | 1,720, 1,739, 1,869 |
| Uploads: median / p99 | 1,472 / 2,348, 1,462 / 2,277, 1,529 / 2,492 | 668 / 1,748, 642 / 1,547, 693 / 1,468 |
| Relays' cores: healthy; 6 paused | 7.1 to 7.3; 9.2 to 9.7 | 6.1 to 6.6; 7.7 to 8.3 |
| The same with the kernel and the tunnels | 23 to 25; 33 to 35 | 21 to 22; 30 to 31 |
| MB into the relays for a read: healthy; 6 paused | 2.5 to 3.0; 8.0 to 8.3 | 2.5 to 2.7; 7.2 to 7.6 |

Each library's histories were checked together: 589,321 operations of `6d66ec2`, from every run on those machines, and 197,404 of `8ac5056`. No answer was wrong or stale.
The only violations were 9,938 false outages under [direct overload](#bursts-and-overload). The checker puts the refusals above down to the load. We count them as failures, since the peak is what the library is for.

### Over the edge

With 6 paused, the other 34 servers must scan nearly every query, and 600 a second is about all that these could. `8ac5056` stayed just inside. In all three runs `6d66ec2` built up a queue and never
worked it off, and in run c one of the crowd's generators fell behind too. **At 500 a second it is well:** with 6 paused, 100/20 had a median of about 490 ms and a p99 of 683, and nothing was refused (one run of 40 s).

[The next section](#after-the-fix-at-a-quarter-of-the-size) has the fix. What we knew before it:

- **Second tries seem to keep the queue standing.** Once waits passed 1.5 s, at which a reader also tries another relay, the crowd's uploads rose by 30 to 60%. `8ac5056` refused a second try at any
  queue longer than 0.3 s. [Now](../decisions/one-queue.md) a second try only waits behind the others, so a relay with a free place scans it. That is the first thing to try changing.
- **Servers do a little more.** They receive 190 MB a second in all where they received 100, which is the aims. At the edge a few percent decide.
- **The comparison is not quite fair.** The healthy median of both versions rose by about 30 ms from each run to the next. Before each, the benchmark uploads about 4,700 tiny documents to
  bring on a checkpoint, and we cannot tell that from a drift of the machines. The newer library had had one such fill more, and the writes of the overload runs.
  Its very first run (`new-1`, below) stayed inside, with 523 / 1,203 beside a relay and no refusal. But runs a and b also did worse than the runs of `8ac5056` with as many fills, b and c.

## After the fix, at a quarter of the size

Since `36a3b2d` a relay [holds a second try back](../decisions/one-queue.md) for two rounds, or 1.5 s, while its work takes nearly a round. In the simulation
(`overload::near_the_capacity_with_six_paused_a_backlog_is_worked_off`), the median had still been 1.05 s and the worst wait 2.7 s, 22 s after a burst. With the fix, waits were back at 0.1 s within 20 s.

**On separate machines a backlog now drains about as it did in `8ac5056`. But while it drains, the slowest 1% beside a relay still wait 0.5 to 0.9 s longer than they did there. The full size has not been run since the fix.**

We measured `880984f`, which has the fix, against `6d66ec2` and `8ac5056` in one sitting. Each had a library of 100,000 full documents on the same 40 two-core AMD EPYC virtual machines. Those were 40 ms from
9 four-core relays, a librarian and 6 generators. Every run had 10 writes a second, and paused 6 servers partway. The versions ran alternately, and each library had been through the same runs.

```sh
bench/caseworkers-tables show bench/results/caseworkers-edge     # old is 8ac5056, mid is 6d66ec2, new is 880984f
```

### Capacity, and a steady load

One run for each figure. Capacity is what was answered over 15 s in which 500 and then 600 a second were offered. While draining a smaller backlog, all three answered 330 to 350.
Waits are median / p99 in ms. A device read about once in 25 s, and a run has about 200 reads on a line, 400 beside a relay, and 16,000 of the crowd.

| | `880984f` | `6d66ec2` | `8ac5056` |
| --- | --- | --- | --- |
| **Capacity with 6 paused,** a second | **310** | 316 | 308 |
| 320 a second, healthy: the crowd | 307 / 415 | 308 / 367 | 358 / 734 |
| The same at 100/20 | 371 / 439 | 364 / 415 | 607 / 966 |
| 320 a second, 6 paused for 40 s: the crowd | 531 / 1,070 | 505 / 1,162 | 564 / 961 |
| The same beside a relay | 543 / 1,150 | 506 / 1,071 | 571 / 1,011 |
| The same at 100/20 | 585 / 1,042 | 565 / 930 | 846 / 1,360 |
| 300 a second, healthy: the crowd | 279 / 341 | 278 / 376 | 379 / 832 |
| 300 a second, 6 paused for 44 s: the crowd | 607 / 894 | 483 / 1,574 | 585 / 842 |

Nothing was refused at either rate. The last two rows do not compare fairly with `6d66ec2`: during the other two runs, a script of ours took about 6% of every server's processor time.

**The features since `6d66ec2` cost a retrieval nothing that these runs can show.** Those are expiring keys, the archive and the index of the text. Healthy medians are within 10 ms of each other, but for 25 ms
in the few reads on a line at 300 a second, which favour `880984f`. Capacities are within 2%. A device receives about 14 KB more for each read. But no indexer ran, nobody searched, and no key was old enough to be changed.

### After a burst

**A steady load did not bring the fault on,** even in `6d66ec2`. We had expected the pause alone to do so, as it had at full size. So we did as the simulation does: 320 a second, 6 paused from second 3,
and 1.8 times the rate from second 6 to 8. The run ends at second 36. Median / p99 in ms, for runs c, d and e:

| Readers | Version | From the burst on | The last 7 s |
| --- | --- | --- | --- |
| Beside a relay | `880984f` | 983 / 3,274, 1,418 / 3,120, 1,480 / 3,033 | 591 / 1,691, 638 / 977, 646 / 1,588 |
| | `8ac5056` | 1,281 / 2,769, 1,284 / 2,428, 782 / 2,174 | 804 / 1,959, 684 / 1,155, 571 / 721 |
| | `6d66ec2` | 1,860 / 3,314 | **1,305 / 3,302** |
| 100/20 Mbit/s | `880984f` | 974 / 3,440, 1,333 / 3,178, 1,580 / 3,010 | 628 / 1,758, 666 / 1,300, 651 / 1,735 |
| | `8ac5056` | 1,696 / 2,910, 1,706 / 2,943, 1,108 / 2,506 | 1,063 / 2,349, 913 / 1,241, 810 / 1,071 |
| | `6d66ec2` | 1,981 / 3,344 | **1,174 / 3,283** |
| The crowd, run c only | `880984f` | 1,036 / 3,408 | 590 / 1,511 |
| | `8ac5056` | 1,237 / 2,606 | 803 / 2,133 |
| | `6d66ec2` | 1,889 / 3,293, and one refused | **1,134 / 3,163** |

From the burst on, a run has about 240 reads beside a relay, 120 on a line and 9,800 of the crowd. So the devices' p99 in the last 7 s is simply their worst wait.
`6d66ec2` ran once. Its median was falling slowly, but its p99 stood at over 3 s to the end.

**The tail that remains looks like the price of the fix.** In run c, 348 of the crowd's reads took over 3 s with `880984f`, and 4 with `8ac5056`. They form a hump of their own: only 80 took between 2.5 and 3 s.
Three seconds is when a second try that was held back may go: the reader's 1.5 s, and two rounds. We take it that these first tries stood in one relay's long queue, which a prompt second try would have got around.
We did not record the relays' queues, and have not mended it. The longest wait was 3.9 s, and a reader gives up at 4.4.

### What was checked, and what went wrong

Each library's histories were checked together: 61,565 operations of `880984f`, 60,350 of `6d66ec2` and 61,340 of `8ac5056`. There was no violation. All refusals but the one above were in the steps beyond capacity.

- **The crowd's records of runs d and e are lost,** for both versions: we released the machines before we saw that three had not been copied. The load was offered, as the servers' traffic shows.
  But 96% of those runs' operations are unchecked, we cannot say that none was refused, and their rows in the script's tables count the devices alone.
- Checkpoints were not brought on, so they fell where they were due: in the run at 320 a second and in run e for `880984f`, and in run c for the other two.
- Generators' clocks were not corrected in `mid-a` and `new-a`, and the runs at 300 a second have no plain downloads. We had begun them before the runs before had let go of their ports.
- There was no machine time for a run at 80% of the capacity. The tunnels took a quarter of each server's busy time, so these capacities do not scale to eight cores.

## Where each millisecond goes

Means over the healthy part of the three runs, from the devices' own clocks.

| | Beside a relay | 100/20 | 25/3 | 100/20, neither following nor preparing | 100/20, following only |
| --- | --- | --- | --- | --- | --- |
| Until the query leaves | 1 | 1 | 1 | 166: the pin, and catching up | 4 |
| The round trip to the servers | 40 | 40 | 40 | 40 | 40 |
| Scanning, waiting for a scan, and the relay | 338 | 338 | 338 | 338 | 338 |
| The line | 0 | 58 | 130 | 206 | 210 |
| Decoding and verifying | 8 | 9 | 8 | 9 | 9 |
| **In all** | **388** | **446** | **517** | **759** | **601** |

A device times its query as a whole. The third row is what remains of that beside a relay, and the fourth is each column's difference from there. **Three quarters of the wait is now the scan.**
With 6 paused, decoding takes about 24 ms. With 2,000 documents, where there is little to scan, the median at 100/20 was 131 to 133 ms.

## Each change by itself

Gains are in the median while healthy, for each run.

| Change | Compared with | Gain at 100/20 | At 25/3 | Price |
| --- | --- | --- | --- | --- |
| Following, which includes not waiting for the pin | 125 devices in the same runs that did not follow | 150, 172, 172 ms | 142, 160, 135 ms | In 100 s a device receives about 440 KB and sends 80, where it had 325 and 66. Relays need twice the cores. |
| Of that, settling | Libraries of 2,000 documents with `settling_ms` at 0, on one eight-core machine | 99, 104 ms | 101, 107 ms | Each upload is acknowledged 1.0 s later. Linearizability is lost. |
| Prepared queries, with the padding that warms a connection | 125 devices that only followed | 164, 167, 171 ms | 217, 229, 248 ms | 65 KB at a relay for each device, and 4 KB more to each server for each read |
| BBR at the relays | One run of 15 s with cubic: the line added 164 and 190 ms | 107 ms | 63 ms | None that we saw |

All four pay, so none was dropped. The gains do not add up, since they overlap: devices that neither followed nor prepared waited as long as those of `8ac5056`, in spite of BBR.
Beside a relay, settling gained 46 and 50 ms. Its third pair of runs would show more, but a third of the packets were late in one of them ([the data](../../bench/results/settling)).

**BBR remembers a bad first impression.** In our first run, `new-1`, each generator opened 48 devices at a time, and was short of processor time while it did. The line at 100/20 then added 137 ms in place of 57,
all through the run. We take it that BBR had learned a low rate from the padding. So we had generators open 6 at a time, and fewer in all, for both versions. The run is kept in the data, less one generator that was not ready in time.
A real device that opens while its line is busy should suffer the same.

## 60,000 following devices

One healthy run at the peak had 60,240 devices. Of those 58,500 were [light](../../docs/trial.md#load): each had its own credential and connection, called for news twice a second, pinned and parked a query. They
used our own transport, and not [a page's HTTP/2](many-connections.md), which costs more. At second 30 all the light ones hung up and began again. The relays were not restarted.

| | |
| --- | --- |
| Relays' cores | 12.5, and 13.2 after the return. With the kernel and the tunnels, 37 of 64. |
| Relays' memory for each device | 76 KB. After the return 140 KB, presumably because the queries parked before it are still kept. Sockets took up to 13 KB more during it. |
| All back, with a query parked | After 22 s, and half of them after 14. About one try for each device failed on the way. |
| Readers at 100/20 | 482 / 613 ms, with none refused. The crowd's p99 did not rise during the return. |

## Bursts and overload

One run of each, while healthy. Steps from 600 to 1,500 a second gave a capacity of about 730 through relays, and 475 without.

| | Through relays | Direct |
| --- | --- | --- |
| Three bursts of 2 s, over half of the capacity | At twice the capacity: **none refused**, and a p99 of up to 3.3 s | At 2.7 times: 745 refused, of 7,653 in the bursts and those that followed |
| Lasting overload, for 25 s | At 3 times: **722 a second, or 99%** | At 4 times: 357 a second, or 75% |
| How late the generators began reads, p99 | 13 ms in the bursts, and 146 in the overload, of which they offered all | 154 and 978 ms |

**The direct runs show little.** Their loads were fixed before we knew that capacity, and their generators did not keep up, which may have lowered the capacity too. The 16 relays' machines served as
further generators, and only they kept up.

**A starved reader takes its own trouble for an outage.** In the steps and the overload, 9,938 direct reads were refused with "only 33 of 40 servers are available" or the like, while all were up. That breaks promise 3 as
the checker has it. In the overload all came from the 24 generators that fell behind, and none from the other 16. We suppose that their links seemed silent for 2 s. It is not mended.

## The commands

[`bench/commands`](../../bench/commands), on one eight-core machine, with operators 40 ms away ([get](../../bench/results/commands-get.csv), [put](../../bench/results/commands-put.csv)). A `get` had a catalog of 400,000 and small documents. Each figure is a median of three.

| A new process's `get`, after missing | No write | 360 | 3,600 | 36,000, or an hour's peak |
| --- | --- | --- | --- | --- |
| Round trips, with a wide receive window | 3.6 | 3.3 | 3.5 | **6.1** |
| With Linux's usual window, and packets of 60 KB | 4.5 | 4.2 | 6.2 | 19.5 |
| The same for `8ac5056` | 4.3 | 4.5 | 6.7 | 12.4 |
| ms at 100/20, in two libraries | 407, 475 | 462, 487 | 563, 563 | 868, 795 |
| The same for `8ac5056` | 438 | 497 | 594 | 848 |

Round trips are counted by lengthening the line, so they include TCP's own. [The simulation](../decisions/one-round-trip.md#a-command-after-an-hour-away) counts 4 calls in a row, but the hour's 1.5 MB must also pass slow start. **On the line there is no gain to show.**
Those writes came at 300 a second, in large commits. At 10 a second the log grew by about 750 bytes a second, so a real hour has about 2.7 MB, and not the 10 that we had calculated.

| A folder's upload | 200 files of 200 KB at 20 Mbit/s | The same at 1,000 | 2,000 files of 2 KB at 20 |
| --- | --- | --- | --- |
| `6d66ec2` | 18.1 s | 2.1 s | 3.6 s |
| `8ac5056` | 17.1 s | 1.1 s | 2.5 s |

## The targets

| Target | Result | Bottleneck |
| --- | --- | --- |
| The p99 at 100/20 is within 90 ms of that beside a relay | Met while healthy: 55, 67, 76, where `8ac5056` had 184 to 388. With 6 paused the queue swamps it (−31 to −7). At 500 a second it was 36. | The line's 30 ms, and 21 for the bytes |
| Within 170 ms at 25/3 | Met while healthy: 131, 129, 145. With 6 paused 5 to 129, and at 500 a second 159. | 86 ms for the bytes |
| Beside a relay, the p99 falls by 40 ms | Met while healthy: 214, 142, 195. **Missed with 6 paused and over the whole run,** where it rose by 1.5 to 2.2 s. | The scan, and second tries |
| No 10 s are worse than twice the whole run | Met at 1.05 to 1.2 times, but only because the whole run was bad. In `new-1` it was 1.7, and at 500 a second 1.1. | |
| The page is within 40 ms of the Rust reader | [Missed](../decisions/one-round-trip.md#the-page), at 46 or 47 | Its fixed pauses |
| A `get` after an hour takes 4 round trips | Met in calls. **Missed** on TCP: 6.1 at best. | Slow start |
| 60,000 devices follow, with 200 KB each, and return within a minute | Met in one run: 76 to 140 KB, and 22 s | |
| On at most twice the relays' cores | At the limit: 1.9 to 2.2 times, or 1.8 with the kernel | 120,000 calls a second |
| An upload takes 2.5 s at the p99 | Met over all writers, by as little as 8 ms, and **missed** in `new-1` (2.7 s). **Missed** at 25/3: 2.6 to 3.4 s. | The second of settling, and 0.7 s to send at 3 Mbit/s |
| A folder uploads no slower | **Missed** by 1.1 s, whatever its size | Settling, once |
| A burst of twice the capacity is refused nothing, and 3 times keeps 95% | Met through relays, in one run each. **Not shown** without them. | Generators |
| Readers stay behind an overloaded relay and return after an outage; loading is an outage | Not measured here. [The simulation](../decisions/one-queue.md#overload-in-the-simulation) has the last. | |
| One machine answers 1.7 times what `88e7430` did | [Missed](../decisions/one-queue.md#one-machine), at 1.65 | The scan |

We had expected the line to be the whole story, since on quicker machines the same servers had carried the peak with a p99 of 360 ms beside a relay. On these they had no room at all.
