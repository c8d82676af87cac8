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
