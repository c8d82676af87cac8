# Spares that are priced

## The problem

With 6 down, half of a read's answers were in after 176 ms and the last after 353 ([the table](../measurements/where-the-time-goes.md#with-the-packed-shard)).
Two servers are spare then, at the cost of [more sums](sums.md). The rule left a server out only if that shortened the read at hand. So several equally slow ones were never relieved:
they still got 58 to 98% of the median's queries. And it never bought a spare with 6 down, so every stall cost a second round trip.

## The design

A relay works out what each way of asking would cost, in seconds, and takes the cheapest. A way is how many of the best servers it asks, and how many of them it waits for, which settles the sums.

| Part of the cost | From |
| --- | --- |
| The read's own wait | Each server has a [forecast](../../crates/net/src/gather/forecast.rs): when its answer is due, and how late a late one is. The chance that too many are still out is summed over time under a root, so that a tail counts double. With no tail a spare is worth nothing. |
| What its queries cost other reads | A turn takes a / (1 − b × rate), so one more query adds a turn × batch / 64 to all waits at that server together. The server reports that *toll*. It counts for the reads in which that server is last, and fourfold near the limit. |
| Its bytes | One more sum from every server must save `traffic_price` times the median server's wait, and 8 ms. |
| A full link | The server says how long it had the query. The rest, beyond the least round trip, is put down to the sums. So a jam makes sums dearer, both at first and when more are fetched. |

All of it follows from times and loads. At first we believed that a liar could only get itself left out. A review made within the project showed otherwise, with [scripted servers](../../crates/net/tests/answers.rs).
Four that claimed a load of a minute were credited with being that much quicker than their word, and so stayed the best while they stalled. Four that claimed a huge toll made sums so dear that a slow server was waited for.
Either way every read took a second round trip. So a promise now counts for at most twice the time taken, and a toll for at most four waits. The figures below are from before these two bounds.
Servers are still ranked without their tolls, so a liar just behind the best 32 can make those behind it too dear to ask. That costs bytes.

Searches, ranges and servers that send much have since been given [a surcharge](places-for-each-kind.md#bytes).

## What was compared

On 40 eight-core Zen 4 servers, 40 ms from 32 two-core relays, with 400,000 full documents and readers beside the relays. The hosts were crowded: the slowest six machines took three to four times as long as the quickest under load,
and the library carried about 430 reads a second with 6 paused. The rules took turns of 4 s within one run, of which the first second is left out. The code is at the tag `archive/plan-knobs`.
Its price was in ms for a MB, and 30 there is about 0.2 here. Cells are median / p99 in ms.

| 6 paused, 330 a second: five turns, 4,400 reads each | All turns | The middle turn's p99 | MB asked for | Second round trips |
| --- | --- | --- | --- | --- |
| The rule before | 493 / 1,520 | 811 | 5.5 | 21% |
| Always the best 32 | 392 / 989 | 818 | 8.7 | 0 |
| Always the first 32 of the best 33 | 431 / 732 | 692 | 9.0 | 0 |
| Priced at 30 | 385 / 690 | 650 | 6.2 | 9% |
| That at 60 | 403 / 738 | 691 | 5.4 | 7% |
| At 30, with thrice the tolls | 409 / 713 | 686 | 7.9 | 4% |
| **At 30, and taking the load from attestations too** | **363 / 658** | 641 | 5.8 | 5% |
| **At 30, and learning from 3 answers in place of 8** | **368 / 715** | 632 | 6.1 | 6% |
| Both, and old news fading a third as fast | 384 / 856 | 711 | 6.4 | 3% |
| Both, at 10 | 372 / 2,112 | 672 | 7.7 | 5% |

The first turn of the first row and of the last followed the pause itself, which is most of their p99.

| Healthy, 420 a second: three turns, 3,400 reads each | All turns | MB asked for |
| --- | --- | --- |
| The rule before | 288 / 594 | 2.6 |
| Always the first 34 of the best 36 | 274 / 560 | 3.4 |
| Always the first 34 of all 40 | 474 / 722 | 5.2 |
| Always the first 37 of all 40 | 617 / 977 | 4.3 |
| Priced at 15 | 283 / 540 | 4.3 |
| At 15, without tolls | 308 / 516 | 3.7 |
| At 30 | 282 / 534 | 3.6 |
| At 30, with a third of the tolls | 295 / 511 | 3.3 |
| At 60 | 285 / 542 | 3.2 |

One starved generator is left out of both tables. A first run with 6 paused at 420 a second was overloaded under every rule, and tells them apart no better than its drift.

**We kept both bold rows, and a price of 0.25.** Healthy, a lower price bought bytes and no time. The price follows the wait, since 20 ms matter more to a read of 100 than to one of 400.

**On Zen 5 at the peak,** [in turn with packing alone](../measurements/where-the-time-goes.md#with-spares-that-are-priced), it gave 333 / 567 and 423 / 883 on the line with 6 paused, against 353 / 567 and 523 / 1,246. That build had small frames and moving readers too, which were not timed apart.

Two rules came from that sitting. When so many servers have missed a beat that stand-ins are needed, a relay asks everyone for every sum at once, which took the p99 of the next 5 s from over 1,000 to 550 to 780.
And a sum costs more with the square of its time on most links. That gained nothing that we could see, since the servers were the limit. It stays, as the only brake on a relay whose intake is the limit.

## Wrong guesses

- **That more spares cannot hurt.** Asking all 40 was by far the worst, and even took the most bytes. The slow ones fall behind together, and are then of no use as spares.
- **That the model would choose.** [It](../../crates/net/tests/fleet/mod.rs) put the priced rule at 256 / 508 and the old one at 272 / 518, since its machines are less uneven than these were. It does show what bytes cost:
  the first 32 of 33 take 216 / 390 if a relay can take in 1 GB/s, and 258 / 528 at the 230 MB/s of the rented ones.
- **That p99s would tell the rules apart.** Healthy, they are set by [starved relays](readers-leave-slow-relays.md), whatever is asked of the servers.

## Not built

| Way | Why not |
| --- | --- |
| Fetching further sums before 32 have answered, on servers' reports of their progress | At best it gives the wait of six sums for the bytes of four. It needs a stream of reports, and a way to widen a query that is out. On a quicker intake the price buys the six anyway. |
| A bucket of hedges for each link | A sum's time on the link already puts the next fetch off, and needs no rate to be known. |
| The price in the roster | Only relays use it, and no roster can make one obey. It would have changed a stored format. |
| Folding as the last answers come, and sending the reader what is settled | It hides at most 14 ms of her line with two sums, and nothing with six. |
