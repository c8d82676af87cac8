# Whom the relay asks, and when it asks more

> **Superseded.** A relay now decodes from 32 to 37 servers, with [sums of several widths](sums.md).
> It does without a late server by asking the others for further sums, and no longer by the rules for spare queries below.
> How it ranks servers, and why a late answer is judged by that server's own habit, still stand.

## The problem

Any 34 answers decode. Asking all 40 hides the slowest 6 for free, if scans are free; they are nearly the whole cost.
Asking just 34 makes every retrieval as slow as the unluckiest server. In between, a relay can send *spares*, which are extra
queries sent at once, and *hedges*, which are extra queries sent when an answer is late.

Unless said otherwise, figures are measured at 600/s and 10 writes/s with 20,000 documents, on 40 two-core machines and 16 two-core relays,
in runs of 20 s. The machines shared their hosts (10-18% of their time was stolen) and runs minutes apart differed by a
factor of two, so only large differences mean anything. Ranges are over the load generators.

## Spare queries

Mixed sizes, where servers have time to spare:

| Asked | At one relay, to the 34th answer: p50 / p99 | Reader's p50 | Reader's p99 |
| --- | --- | --- | --- |
| 34, and hedges | 42 / 75 ms | 69-81 ms | 170-198 ms |
| 36, and hedges | 39 / 55 ms | 63-71 ms | 207-255 ms; 156-169 ms in an earlier run |
| All 40 | 35 / 50 ms | 64-93 ms | 181-228 ms |

Two spares buy most of what six do at the relay, for a third of the extra work. At the reader the difference was hidden by
[slow relays](#the-slowest-1-were-the-slowest-relays). So the first rule asked 36 while waits were under 100 ms, 35 under 250 ms, and then 34: when
servers are busy, a scan saved is worth more than a straggler skipped.

## A long wait is not a busy server

That rule gave no spares to a library whose turn is simply long, [where they cost almost nothing](scan-schedule.md).
`22ed049` has that rule and three others behind a setting, with a benchmark to run them; `eb807ea` takes them out.

- **All:** always 40.
- **Floor:** 40 while the wait is 100 to 600 ms and under three times the least that the relay has seen.
- **Batch:** 40 while the wait is 100 to 600 ms and a server's batch is under 32. The relay reckons the batch from its own
  retrievals under way, times the relays for each replica, so there is no new message and no server to believe.

This section's figures are from one otherwise idle 32-core EPYC (Zen 3, no GFNI) with all 40 servers, 20,000 documents
and 10 writes/s. Rules took turns on the same three seeds, each on a fresh library that met its near-capacity rate
first. Runs were 9 s, so at low rates a p99 is nearly a maximum. Cells are the p99 of answered reads in ms, with refusals in brackets.

| Sizes, rate | First rule | All | Floor | Batch |
| --- | --- | --- | --- | --- |
| Full, 20/s | 367, 515, 523 | 350, 354, 344 | 332, 358, 330 | 324, 376, 369 |
| Full, 55/s | 1040, 757, 854 | 994, 882, 891 | 1028, 1049, 828 | 707, 700, 1568 |
| Full, 90/s | 1455, 2291 (29), 2181 (64) | 1667 (4), 2047 (51), 2005 (96) | 1561, 2463 (80), 1775 (44) | 1521, 1704, 2124 (72) |
| Full, 200/s: answered a second | 82, 87, 83 | 84, 85, 87 | 82, 85, 86 | 88, 85, 81 |
| Mixed, 40/s | 274, 482, 354 | 252, 294, 270 | 227, 276, 184* | 206, 279, 278 |
| Mixed, 110/s | 631, 773, 881 | 814, 802, 568* | 596, 1006, 342* | 578, 919, 586 |
| Mixed, 170/s | 1410 (86), 1468 (133), 1620 (230) | 1705 (146), 1747 (164), 1393 (119) | 1262 (71), 1404 (112), 597* | 1312 (61), 1584 (162), 1409 (136) |

\* The machine seems to have become much quicker for these last runs.

Spares paid in every run at the low rates, with batches of about 10. At 55 and 110/s, with batches of 20 to 50, they
bought nothing that we could see: the earlier gain at 55/s did not repeat. Asking all refused more than the first rule
in five of six runs near capacity. The floor did as well as the batch, but it must be learnt in a quiet moment and
forgotten as the library grows, and at 90/s it still asked about one spare.

**Chosen: the batch, under 16** rather than 32, and a relay's own burst counts at once. That was timed against the first
rule in another sitting, on three other seeds:

| Sizes, rate | First rule | Chosen |
| --- | --- | --- |
| Full, 20/s | 427, 555, 359 | 384, 338, 308 |
| Full, 40/s | 476, 517, 487 | 512, 365, 486 |
| Full, 40/s, 6 servers killed at the start | 1526, 653, 606 | 631, 598, 524 |
| Full, 85/s | 1166, 1469, 1284 | 1305, 1340, 1771 (28) |
| Full, 200/s for 6 s: answered a second | 91, 95, 95 | 85, 102, 108 |
| Mixed, 70/s | 502, 628, 460 | 406, 311, 366 |
| Mixed, 155/s | 1674 (52), 1737 (158), 783 | 1232 (113), 960, 833 |

The host held the first rule's runs up more (35 to 273 s of waiting for a processor, against 4 to 52), which flatters
the chosen one; the first table's gain at low rates is the firmer evidence. At 85/s the chosen rule was worse in two
runs, and its median in all three. With batches of about 80 both rules ask the same, so we take that for noise, but spares
were not counted in this sitting. With 6 down there is nobody spare to ask.

So this takes about a quarter off the p99 of a lightly loaded, slow library, and **nothing off the peak**. Processor time
for a retrieval rose by up to 5% at 20/s. On separate machines with 5 relays, three of [four pairs of runs](scan-kernel.md#on-zen-5) at 250 and 380/s were worse, for a
reason that we have not found. Those at lower rates were spoilt by a load generator that missed its start. There 40 answers in place
of 34 are a sixth more bytes at the relay, though only at under 160 retrievals/s for each replica.

## Hedges that made the servers slower still

The first rule (commit `f2d0b66`) called an answer late at 1.5 times the wait for half of the others. With full-size
documents one run had a p99 of 280-290 ms, the next 320-370, and the third collapsed into refusals, with **all 40 shares
asked in the median retrieval**. The machines came in a quick kind and a slow kind. More than 6 were slow, so some were
always late, and every hedge went to those slower still: the very machines that needed relief got all of the load.

Now an answer is late only if it is also late by that server's own habit. The median fell to 35 asked, and the next run
had no refusals, but a p99 of about 600 ms. That run and the collapsed one were built with timing probes and without
link-time optimisation, and the later one also had taller scan units and fewer pins, so only the count of shares asked
is firm evidence for the rule. For the same reason pins go first to the 25 quickest servers rather than to all 40; the relay now checks
their signatures, so it needs only 21 of them.

Shares are ranked by their recent wait alone. Replicas of one share are ranked by wait times the queries that are out,
or all relays would rush to the same one. A rank fades with age, so a server that was left out gets tried again.

## The slowest 1% were the slowest relays

With mixed sizes a turn of the scan took 8-20 ms and the typical relay had its answers in 55 ms at p99, yet readers saw
160-230. We suspected TCP: but fewer than 1 segment in 5,000 was sent twice, and CUBIC in place of BBR was no better.
Looking at all 16 relays rather than a sample showed two on crowded hosts, at 111 and 130 ms, with pins queued behind
answers. A retrieval brings 3.1 MB to its relay, and these machines pay for every byte with their own cores.

With 24 relays the readers' p99 fell to 137-149 ms. So the [capacity guide](../../docs/capacity.md) plans relays by bytes.

## Not built

- **Half-size answers** while 37 servers are healthy. They would halve the relays' traffic, which is the bottleneck with
  mixed sizes. But they need 3 more scans in 34, which is the bottleneck with full sizes and at 100 GB, and with 6
  servers down, the case that a library must be sized for, they save nothing. It is the next thing to try where
  bandwidth is dear.

How a reader gets around a slow relay has [an entry of its own](choosing-a-relay.md).
