# Where the time goes

The main job is a caseworker's read at the peak: 400,000 full documents, 600 reads and 10 writes a second, on her own line of 100/20 Mbit/s.
This entry has one table for it before any change, and gets another after each big one. Waits are median / p99 in ms.

## The question that needs many machines

With 6 servers paused, a read waits about three times as long as the hardware needs. Are the servers busy, do a few of them hold up the rest, or does everyone wait?
One machine cannot tell, because its 40 servers share one memory and one scheduler, so that none is slow by itself.

## At `ff512f66`

[`bench/caseworkers`](../../bench/README.md#a-caseworkers-line) ran twice on 40 eight-core Zen 5 servers, 40 ms from 32 two-core relays. The machines were virtual, and their own cores carried their traffic through tunnels.
A patch traced every fourth retrieval at the relays and the servers. The waits of the first sitting are in [`bench/results/where-ff512f66`](../../bench/results/where-ff512f66), but its traces were not kept.

### How long it took, and the limit

| With 6 paused | ms | How it was counted |
| --- | --- | --- |
| The caseworker's line | 58 | Its round trip of 30 ms, and carrying the aim up and 256 KiB down |
| To the servers and back | 40 | The round trip between the sites |
| One pass over the shard | 86 | A plain read of 4.4 GB from memory, on all 40 machines at once. The median machine took 53, but with 6 down a read needs nearly all that are left, so this is the 90th percentile |
| Decoding | 6 | On the device |
| **The limit** | **190** | Their sum |
| **Measured, 6 paused** | **553 / 1,606** | About 1,200 reads on the line, in three turns of the second sitting: 789 / 1,703, 570 / 972 and 443 / 602 |
| Measured, healthy | 358 / 532 | About 700 reads, in two turns: 381 / 537 and 338 / 486 |

The multiplying could hide behind the reading: a batch of 96 queries takes the multiplier alone 58 ms. That would be 1,750 reads a second with 6 down, and the library answered at most about 650.

### By phase

Each retrieval has a time by which half of its servers had finished a phase, one for 90%, and one for the last. The table has the typical retrieval and the slowest 1%, from the first sitting.

| Phase | Half of the servers | 90% | The last |
| --- | --- | --- | --- |
| **6 paused,** 5,900 retrievals: waiting for the snapshot, or a place in the scan | 0 / 0 | 0 / 2 | 2 / 169 |
| The scan | 154 / 194 | 265 / 404 | **375 / 621** |
| On the wire, there and back | 47 / 110 | 60 / 155 | 92 / 290 |
| All of it, until the relay has the answer | 204 / 281 | 326 / 498 | **457 / 808** |
| **Healthy,** 2,950 retrievals: the scan | 139 / 214 | 194 / 266 | 223 / 409 |
| Until the relay has the answer | 184 / 263 | 244 / 321 | 277 / 470 |
| **6 paused, but only 20,000 documents:** the scan | 8 / 8 | 14 / 36 | 37 / 108 |
| Until the relay has the answer | 56 / 115 | 72 / 141 | 118 / 268 |

With 6 paused, the long tail from 90% to the last is 131 ms in a typical retrieval. The relay had sums that decode after 476 / 819, and for 22% of the retrievals it had to ask a second time.
Its queue and its fold together took under 2 ms at the median, and the line added about 55.

### What the machines did

These are a server's 8 cores with 6 paused, from the kernel's counts for each thread. The scan never stops at this load, so they hold before and after the 90% alike.

| | Computing: the scan | Sending: messages | Sending: the tunnel, and other programs | Taken by the host | Idle | The disk was busy |
| --- | --- | --- | --- | --- | --- | --- |
| The median machine | 6.5 | 0.4 | 0.6 | 0.3 | 0.15 | 1% |
| The worst in each column | 4.3 | 0.4 | 0.8 | 3.4 | 0.2 | 5% |

### Why the last were last

They were slower machines. All had the same work, none had a fault, and they hardly waited for anything.
Six servers gave more than 90% of the last answers, and three of those had lost more than 2 cores to their host. Which machines it robbed changed from minute to minute.
In 47 of the 59 slowest retrievals, most of the loss was a slow scan.

A small handicap grows, because a longer turn collects a larger batch. If a pass takes a, and b more for each query, a turn takes a / (1 − b × rate). So a machine that is 40% slower takes at least twice as long.
The servers' turns ran from 84 to 281 ms, and the median was 143.

### What follows

| What we saw | So |
| --- | --- |
| The machines were busy. A pass for 96 queries took 113 ms, where memory needs 53 and the multiplier 58 | Give them less to do. A prototype that kept the shard in the kernel's order took 97 ms for the pass, and the wait with 6 paused fell to 386 / 626 |
| The slowest few set every wait | Do without them. Taking the first 32 answers of the best 33 gave 475 / 839 by itself, for 8.8 MB a read in place of 4.9. Together with the prototype above it gave 365 / 709 |
| With almost no scan, the last answer still took 268 ms at the p99. At times all of a read's answers were late together | There is a floor of stalls at relays and second round trips, which a quicker scan will not lower |
| Offered 1,200 a second, answered reads waited 4,514 / 13,155, and back at 600 a seventh were still refused | Refuse at the door |

We also guessed that quick servers crowd their neighbours on the same host, and slowed them to turns of 170 ms. Two tries showed no gain.

The checker found no violation in the first sitting's 227,160 operations on these two libraries. Its third library, of ten million documents (the run `ten`), is void: the bench began by the clock while one server was still making its shard,
so 7 were out, and one generator's history was not fetched. In the second sitting's overload, 3 of 231,087 operations were refused with the false reason that too few servers were available.

## With the packed shard

### The questions

1. What do caseworkers gain from the packed shard, against `ff512f66` on the same machines, and where does their time go now? One machine has no slow servers, and cannot hold the peak's 320 cores.
2. How far is a pass from the memory's and the multiplier's limits on the servers' own processors, while all 40 scan at once? Ours have none of that kind.
3. How many reads a second does the library now answer with 6 paused?

### The sitting

`18fa5733` took turns with `ff512f66`, on copies of one library. It was built with some changes to the search and the page that landed just after, and so calls itself `145efea`. Only it traced.
The layout was as above, but **the machines were Zen 4, whose multiplier has about half of Zen 5's speed.** So compare nothing here with the figures above. The hosts were crowded too: in each run at least one of the 13 generators was flagged as starved.
Leaving those out moves the new build's p99 with 6 paused from 969 to 954.

    bench/caseworkers-tables show bench/results/where-18fa5733

Neither build carried the peak on these machines with 6 paused. So after one turn at 600 reads a second, there were three at 400. For those we set the number of clients wrongly, and the lines made about 270 reads in each
part of a turn, where we wanted 1,000. A single turn's p99 is therefore its third slowest read. The readers beside the relays made 11,000.

### How long it took, and the limit

| On the line | `ff512f66` | Packed | Its turns | Of `ff512f66`'s | The limit |
| --- | --- | --- | --- | --- | --- |
| **600 a second, 6 paused** | 3,578, and 23% refused | **2,976, and 9% refused** | One | | 159 |
| 600, healthy | 3,272, and 9% refused | 588 / 1,364 | One | | 148 |
| **400, 6 paused** | 2,748 / 4,463 | **457 / 969** | 440 / 711, 525 / 1,198, 425 / 851 | 0.17 / 0.22 | 167 |
| 400, healthy | 557 / 912 | 343 / 742 | 321 / 503, 374 / 1,760, 350 / 595 | 0.62 / 0.81 | 151 |
| 400, as 6 fall silent | 1,171 / 2,310 | 452 / 1,183 | 378 / 637, 631 / 1,183, 410 / 2,554 | 0.39 / 0.51 | |
| 400, 6 paused, beside the relays | 2,606 / 4,281 | 393 / 830 | 387 / 833, 454 / 866, 350 / 637 | 0.15 / 0.19 | |
| 400, healthy, beside the relays | 521 / 1,352 | 282 / 542 | 270 / 410, 306 / 720, 275 / 439 | 0.54 / 0.40 | |
| The most answered a second with 6 paused, in one run of steps of 8 s | About 400 | About 500 | | 1.25 | |

The limit of 167 is the quickest plain download on the line (55), the round trip to the servers (40), a plain read of the shard at the 90th percentile of machines (66), and decoding (6). The wait is 2.7 times that, and 5.8 at the p99.
At 400 with 6 paused `ff512f66` was just overloaded, which flatters those ratios. A read cost the relays 4.6 MB with 6 paused in both builds, and when healthy 2.3 in place of 3.4.

The checker found no violation in the new build's 141,908 operations. In `ff512f66`'s 142,087, 99 reads had not returned after 30 s.

### By phase, at 400 a second

| Phase | Half of the servers | 90% | The last |
| --- | --- | --- | --- |
| **6 paused,** 8,694 retrievals: waiting for the snapshot, or a place | 0 / 0 | 0 / 1 | 1 / 20 |
| The scan | 125 / 173 | 206 / 354 | **280 / 552** |
| On the wire, there and back | 46 / 165 | 59 / 237 | 88 / 280 |
| All of it, until the relay has the answer | 176 / 315 | 268 / 450 | **353 / 683** |
| **Healthy,** 8,867 retrievals: the scan | 117 / 154 | 171 / 243 | 202 / 334 |
| Until the relay has the answer | 164 / 249 | 223 / 331 | 256 / 434 |

The long tail is 85 ms in a typical retrieval with 6 paused, and 13% of them took a second round trip. At 600 the last server's scan took 592 / 709, and a retrieval waited 1,790 / 3,165 in the relay's queue.

### What the machines did

| Of 8 cores, at 400 with 6 paused | Computing: the scan | Sending: the node's other threads | Sending: the system and the tunnel | Taken by the host | Idle | The disk was busy |
| --- | --- | --- | --- | --- | --- | --- |
| `ff512f66`, the median machine | 6.9 | 0.29 | 0.48 | 0.25 | 0.07 | 1% |
| Packed, the median machine | 6.7 | 0.41 | 0.48 | 0.27 | 0.11 | 1% |
| Packed, the worst in each column | 4.9 | 0.5 | 0.6 | 2.4 | 0.2 | 1% |

The other threads take 0.12 of a core more. That is packing, putting coefficients in order, and tracing, which we did not time apart.

| A pass in ms: the median machine (and the 90th percentile), all 40 at once | 1 query | 32 | 64 | 96 | 128 | 192 |
| --- | --- | --- | --- | --- | --- | --- |
| Reading alone | 55 (68) | 57 (74) | 51 (70) | 52 (70) | 50 (70) | 50 (68) |
| The multiplier alone | 9 (12) | 37 (47) | 73 (85) | 103 (151) | 134 (182) | 204 (274) |
| Plain rows, with the new build's plain kernel | 88 (122) | 147 (185) | 167 (212) | 189 (275) | 228 (325) | 328 (422) |
| Packed | 61 (75) | 83 (100) | 100 (116) | 127 (185) | 164 (224) | 250 (336) |

### Why the last were last

They were slower machines again. With 6 paused, four servers gave 53 to 71% of the last answers in each turn. Their scans took up to 269 ms, where the median machine's took 118 to 136.
Most of them had lost 0.8 to 2.4 cores to their host, or read their memory a half slower. A few showed neither, and probably shared their cores' multipliers with a neighbour. Relays still sent them 58 to 98% of the median's queries.
The last server's scan was the main loss in 53 of the 87 slowest retrievals.

### What stands in the way

| What we saw | So |
| --- | --- |
| A pass is within 1.25 times the multiplier from 96 queries on. The multiplier alone would carry about 940 a second on the median machine and 700 at the 90th percentile, on 8 cores, of which the scan gets 6.7 | On Zen 4 no kernel carries 600 with room to spare. That takes more cores, or fewer queries for the slow machines |
| Half of the answers are in after 176 ms, and the last after 353 | Spend the two spare servers on the slowest. That is the largest gap left |
| At the p99, half of a read's answers spent 165 ms on a wire of 40 | Stalls near the relay, which no server can mend |
| Beyond its capacity, answered reads wait 3 s and more | Refuse at the door |

The packed build has yet to run on Zen 5, for which the target of 260 / 380 was set.

**What went wrong with the sitting.** Starting one `play` straight after another let a machine reach the keeper of the first, which ended the second. That and a second slip left the machines idle for about 12 minutes. Give one `play` all of its runs.

## With spares that are priced

### The questions

1. Which rule for whom to ask, and for how many sums, waits least on real machines? A model ranks rules and flatters them, since it does not know what bytes cost a relay.
2. What holds up all of one read's answers near its relay?
3. With the new gathering, small frames and the new queue, what do caseworkers wait against `ff512f66`, and what happens at twice the capacity?

### The sittings

The first, on Zen 4, answered questions [1](../decisions/priced-spares.md) and [2](../decisions/readers-leave-slow-relays.md). The second had the same layout, **on Zen 5,** at 600 reads and 10 writes a second. Four builds took turns over 35 minutes, in this order:

    first, old, packed, packed, first, old, last, old, last, old, last

| Build | In the results | Has |
| --- | --- | --- |
| `ff512f66` | `old` | |
| `c2548d4f` | `packed` | The packed shard |
| `3c014ef5` | `new` | That, priced spares, readers that leave slow relays, small frames, one schedule and the door. *First* above |
| `dcbae16e` | `new2` | That, the roll call, fewer hedges in an overload, and every sum at once when servers fall silent. *Last* above |

    bench/caseworkers-tables show bench/results/where-dcbae16e

The hosts' other load changed by more than the builds differ: `ff512f66`'s own median with 6 paused went from 445 to 569 and down to 373. **So compare neighbouring turns.** The checker found no violation in any build's operations, 219,189 of them the last one's.

### How long it took, and the limit

| On the line, about 1,150 reads a turn | 6 paused, in the order run | Healthy | MB a read: paused, healthy |
| --- | --- | --- | --- |
| `ff512f66` | 445 / 642, 569 / 940 | 327 / 483, 352 / 510 | 4.8, 2.1 |
| Packed alone | 353 / 567, 523 / 1,246 | 266 / 660, 278 / 510 | 5.6, 2.3 |
| First | 333 / 567, 423 / 883 | 253 / 383, 260 / 401 | 6.7, 3.5 |
| `ff512f66`, between the turns below | 373 / 505, 398 / 618 | 305 / 463, 313 / 473 | About 4, 1.9 |
| **Last** | **346 / 604, 297 / 474, 294 / 428** | 266 / 412, 238 / 381, 246 / 381 | 5.6, 3.3 |
| Last, its three turns together | **307 / 535** | 251 / 399 | |
| Last, once more with `traffic_price = 0.45` | 273 / 396 | 243 / 435 | 4.2, 2.8 |
| The limit | 172 | 154 | |
| The target | 260 / 380 | 220 / 300 | 3.3 when healthy |

**Every target for the wait was missed.** With 6 paused it is 1.8 times the limit, and 3.1 at the p99. Against all four turns of `ff512f66` (432 / 846) that is 0.71 / 0.63, but against the two between its own turns only about 0.8 / 0.95. The target was 0.6 / 0.45.
The higher price did best of all, in one turn and at the quietest time. It is worth three turns before it becomes the default.

| The 5 s after 6 fall silent, beside the relays | Turns |
| --- | --- |
| `ff512f66` | 406 / 756, 627 / 1,190, 355 / 868, 330 / 634 |
| First | 342 / 1,103, 387 / 1,017 |
| Last | 370 / 780, 238 / 550, 233 / 584. On the line, all together, 310 / 767 |

The first build was worse here, since it asks only 34 while all is well. Its traces showed a stand-in's scan, and then two or three rounds of further sums. The last fetches those while the stand-ins scan.

| 20,000 documents, one turn each, on the line | Healthy | 6 paused |
| --- | --- | --- |
| `ff512f66` | 133 / 218 | 153 / 267 |
| Last | 128 / 218 | 149 / 301 |

**The floor did not move,** and its target was 220. Beside the relays it is 98 / 218 against 103 / 211. Of the slowest 1% there, 27 of 45 lost most to a second round trip: with so short a wait, a spare is seldom worth its price. These are in `bench/results/floor-dcbae16e`.

### By phase

| Phase, in the last build | Half of the servers | 90% | The last |
| --- | --- | --- | --- |
| **6 paused,** 13,080 retrievals: waiting for the snapshot, or a place | 0 / 0 | 0 / 1 | 1 / 12 |
| The scan | 89 / 107 | 126 / 168 | **168 / 310** |
| On the wire, there and back | 47 / 87 | 59 / 120 | 83 / 220 |
| All of it, until the relay has the answer | 139 / 190 | 182 / 260 | **235 / 445** |
| **Healthy,** 13,129 retrievals: the scan | 82 / 97 | 106 / 132 | 123 / 190 |
| Until the relay has the answer | 129 / 170 | 156 / 203 | 178 / 284 |

The long tail is 53 ms in a typical retrieval with 6 paused. In the first turn of the packed shard alone it was 79, and 14% took a second round trip, where 2% now do.

### What the machines did

| With 6 paused, the median machine (and the worst) | Computing: the scan | Sending: the node's other threads | Sending: the system and the tunnel | Taken by the host | Idle | The disk was busy |
| --- | --- | --- | --- | --- | --- | --- |
| A server, of 8 cores | 6.5 (4.8) | 0.48 | 0.60 | 0.27 (2.3) | 0.17 | 1% |
| A relay, of 2 | | 0.23 | 0.64 | 0.08 (0.9) | 1.0 | |

### Why the last were last

They were slower machines, and more than the two that can be spared. In each turn four servers gave about three quarters of the last answers. One read its shard in 125 to 145 ms, where the median took 55. It got 39 to 53% of the median's queries, against 91% with packing alone, and was still last for a quarter of the reads.
The others had lost 0.6 to 2.3 cores to their hosts. Of the slowest 131 retrievals, 69 lost most to the last server's scan, 31 to its wire, 19 to a second round trip, and only 4 to a delay of all answers alike.

### Overload, with 6 paused

One run of each build, with readers beside the relays.

| Offered a second | First: answered, and their wait | Last |
| --- | --- | --- |
| 750 | All, 284 / 434 | |
| 900 | 843 a second, 522 / 1,279 | 794 a second, 654 / 1,384 |
| 1,800 | 881 a second | 860 a second, from the fifth second on |
| 1,700 for 2 s | None refused, 1,362 / 3,223 | None refused, 1,563 / 3,159 |

So the capacity is about 870, where the target was 1,000, and overload does not lower it. From the overload's fifth second the last build's answers took 1,222 / 9,234 and its refusals 427 / 4,624. But four of the 13 generators were starved.
On each of the other nine the p99 was 1,559 to 2,066 for answers, and 554 to 1,272 for refusals. The last refusal came within 2 s of the end, and none spoke of an outage.

We guessed that the relays' intake set that capacity, since they asked for six sums and took in 230 MB/s each. So the last build makes sums dearer when they queue. It changed nothing: sums spent only 25 ms more on the wire, and about ten servers were at their limit.

### What stands in the way

| What we saw | So |
| --- | --- |
| The median answer is in after 139 ms, which would make 195 on the line. Four or five machines are much slower, and only two can be spared | No choice of servers mends that. It takes more spares within each share, which workers with a parity give, or queries of one axis |
| One machine's memory was 2.5 times as slow. Fewer queries do not shorten its pass | Its operator must move it. `doctor` now names such a server |
| A fifth of a server's cores does not scan, and half of that is the tunnel and the host | A real network would give about 0.5 of a core back |
| With no scan, the p99 is set by second round trips | Try a lower price there, or fetch sooner |

## With rows fetched in two steps

### The questions

1. What does a caseworker now wait on 40 servers of 8 cores, in turn with the build before? The kernel and the price of sums have changed, and one machine has no slow servers.
2. Is a `traffic_price` of 0.45, which did best in one turn, better than 0.25?
3. What do 12 slow servers cost, how fast do six wiped ones rebuild under the load, and what does an import of 1,000 documents a second cost readers? Those have only been simulated, or calculated.

### The sitting

**It could not measure the main number.** The machines were Zen 4, and their hosts took 2 to 4 cores from about six of the servers. So even 400 reads a second were at the edge with 6 paused.
We ended the turns after one each, since they followed the hosts and not the builds. `a` is `d5d8acfe`, and `b` is `41f39653`. Neither's checker found a violation, in 19,809 and 77,047 operations.

    bench/caseworkers-tables show bench/results/where-41f39653

| 400 a second, on the line, in the order run | Healthy | The median server's scan | 6 paused | The median server's scan | The last server's |
| --- | --- | --- | --- | --- | --- |
| `d5d8acfe` | 334 / 513 | 124 | 669 / 1,935 | 138 | 472 |
| `41f39653` | 390 / 604 | 118 | 862 / 1,457 | 136 | 633 |
| That, with `traffic_price = 0.45` | 321 / 516 | 108 | 931 / 1,654 | 126 | 686 |

So the new build's median was **worse** in this one comparison, and its p99 better. The servers that were last read their memory in 58 to 74 ms during the first turn, and in 61 to 109 during the second. The second question has no answer, and the price stays.

On all 40 at once, with its variants in turn, the kernel's pass took 0.84 of its former time at a batch of 32, 0.93 at 48, 0.98 at 64 and the same at 96. Such servers scan batches of 50 and more, so they gain little.

| The hard cases, at 250 a second, beside the relays | The wait | Its control | Times that | Refused |
| --- | --- | --- | --- | --- |
| An import of 1,000 documents a second, of which 695 were stored a second | 250 / 475 | 215 / 391, half a minute before | 1.2 / 1.2 | 0 |
| 12 servers run a fifth of the time | 5,568 / refused | 215 / 391 | | 49% |

**Why 12 slow servers are an overload here.** A read needs 32 servers, so at least 4 of the 12. Each of those had 1.5 cores, which multiply about 90 queries a second. So the most that any rule could serve is 12 × 90 / 4 = 270 a second, with batches so large that a turn takes over a second.
To stay within twice the wait, the rate must be a small part of that. It would take reading from 28, whose queries are too large for a caseworker's line.

**The wipe is void.** The bench started each server again while the killed one still held its port, so the run had six dead servers.
