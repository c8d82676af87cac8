# Whom the relay asks, and when it asks more

## The problem

Any 34 answers decode. Asking all 40 hides the slowest 6 for free, if scans are free; they are nearly the whole cost.
Asking just 34 makes every retrieval as slow as the unluckiest server.

All figures are measured at 600/s and 10 writes/s with 20,000 documents, on 40 two-core machines and 16 two-core relays,
in runs of 20 s. The machines shared their hosts (10-18% of their time was stolen) and runs minutes apart differed by a
factor of two, so only large differences mean anything. Ranges are over the load generators.

## Spare queries

Mixed sizes, where servers have time to spare:

| Asked | At one relay, to the 34th answer: p50 / p99 | Reader's p50 | Reader's p99 |
| --- | --- | --- | --- |
| 34, and hedges | 42 / 75 ms | 69-81 ms | 170-198 ms |
| 36, and hedges | 39 / 55 ms | 63-71 ms | 207-255 ms; 156-169 ms in an earlier run |
| All 40 | 35 / 50 ms | 64-93 ms | 181-228 ms |

Two spares buy most of what six do at the relay, for a third of the extra work. At the reader the difference drowned in
something else (below). The relay asks 36 while its waits are under 100 ms, 35 under 250 ms, and then 34: when servers
are busy, a scan saved is worth more than a straggler skipped.

## Hedges that fed on themselves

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

With 24 relays the readers' p99 fell to 137-149 ms. So the [capacity guide](../docs/capacity.md) plans relays by bytes.

## Not built

- **Half-size answers** while 37 servers are healthy. They would halve the relays' traffic, which is the bottleneck with
  mixed sizes. But they need 3 more scans in 34, which is the bottleneck with full sizes and at 100 GB, and with 6
  servers down, the case that a library must be sized for, they save nothing. It is the next thing to try where
  bandwidth is dear.

How a reader gets around a slow relay has [an entry of its own](choosing-a-relay.md).
