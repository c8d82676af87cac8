# When a query joins the scan

> **Superseded in part.** The scan is still circular. Its kernel and its units of work have [since been rebuilt](scan-planes.md), and
> relays no longer choose servers as described here, so the figures are those of an earlier design.

A server answers many queries in one pass over its shard, which it works through in small *units*. If passes run back to back, a
new query waits for the present pass to end and then takes part in the next: one and a half passes on average. In a circular scan
it joins at the next unit, and is done one turn later. `d13271d` has both, and four more
ideas, behind settings in one program; `c7c7778` takes them out again.

    TRY_PASSES=1 bench/sweep passes 20 55 --seconds 6    # at d13271d

All 40 servers on an otherwise idle 32-core EPYC (Zen 3, no GFNI), 5 GB, relayed, 10 writes/s. Two runs of each, in ms.
They are short, with 110 to 360 reads each, so a p99 is nearly a maximum.

| | p50 at 20/s | p99 at 20/s | p50 at 55/s | p99 at 55/s | CPU a get at 55/s |
| --- | --- | --- | --- | --- | --- |
| **Circular** | 291, 269 | 430, 385 | 500, 535 | 743, 839 | 576, 602 |
| Passes | 384, 394 | 608, 640 | 720, 577 | 1167, 731 | 593, 567 |
| Passes, after gathering for 20 ms | 333, 377 | 506, 570 | 608, 710 | 839, 1133 | 595, 584 |
| Circular, asking exactly 34 | 277, 278 | 428, 430 | 440, 510 | 596, 817 | 636, 632 |
| Circular, asking all 40 | 222, 184 | 326, 257 | 435, 371 | 679, 572 | 654, 568 |
| Circular, 2 scan threads a server | 289, 335 | 427, 494 | 560, 599 | 785, 975 | 570, 619 |
| Circular, 4 threads | 316, 321 | 452, 468 | 822, 607 | 1373, 977 | 552, 602 |
| Circular, 3 threads that yield | 295, 196 | 428, 311 | 716, 380 | 1177, 564 | 585, 595 |

**Chosen: circular.** Passes have a median about 1.4 times as long at the low rate, near the 1.5 of the argument above,
and save no processor time.

## Cores for each retrieval

At these rates some query is always being scanned, so every server scans without pause and the machine is full: the time of a
retrieval is 32 cores divided by the rate, about 94% of it in the servers. Nothing above changed that.

- Gathering lengthens the wait, and saves nothing, because queries have nearly always waited that long when a pass ends.
- We expected asking exactly 34 to let 6 servers idle. It saved nothing: 34 still fill 32 cores.
- We expected more threads to even out servers that share a core. Two and four were worse, and yielding was erratic.
- Asking all 40 was the surprise, and the best in the table. While a turn is bound by memory a spare query costs almost
  nothing, and it cuts off the slowest servers. Longer runs confirmed that at 20/s but not at 55/s, so a relay now asks all
  40 [while the servers' batches are small](relay.md#a-long-wait-is-not-a-busy-server).

## 300 a second on one machine: missed

The target is a p99 of 500 ms at 300/s and 5 GB on one 32-core machine. The Zen 3 above sustains 75 to 100/s. Our only
machine with GFNI has 32 threads but 16 cores (a Xeon), and was shared with other work, to which the scan gives way by
design. Nine runs of `bench/sweep new 300` on `edcc1a6` all missed. The seventh began on an idle machine, whose load
average was left over from the run before.

| Load average at the start | 143 | 200 | 234 | 86 | 34 | 46 | 59 | 66 | 77 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Refused, of about 6,000 | 4322 | 4026 | 3288 | 2152 | 1290 | 2259 | 544 | 1792 | 1032 |
| CPU ms a get | 140 | 120 | 106 | 120 | 109 | 111 | 115 | 106 | 110 |

At 110 ms a retrieval 32 threads allow 290/s, so the other work is not the whole reason. At 200/s two runs had a
p99 of 916 and 1171 ms, and a third, under other work, refused nearly half. With mixed sizes on a quiet machine,
one run held 300/s with a p50 of 122 ms and a p99 of 233 ms.

A profile of one server at 200/s puts 78% of its time in the kernel and 15% in messages at 5 GB, and about the same with
mixed sizes. At 300/s a thread does about 75 G MAC/s (7.4 G in 100 ms), against 110 to 130 for the kernel alone on 32
threads ([scan-kernel.md](scan-kernel.md)). That gap is the next thing to explain.

The settings of `d13271d` were also tried on this machine, and the other work drowned their differences. One sweep in 24
held 300/s without a refusal: passes with gathering, at a p99 of 592 ms.
