# Sums that fit the servers at hand

> **Superseded in part.** Whom to ask now follows from [a price](priced-spares.md).

## The problem

A retrieval used to need 34 answers. With 6 servers down that is all of them, so every retrieval waited for the slowest machine, and that
machine set the library's capacity. Each retrieval also brought 3.1 MB to its relay, however many servers were up.

## The design

A server now keeps each lane's sum apart. The *sum of width w* is the XOR of the first w lanes, and from m servers it gives m − 31
equations. So the same query and the same scan decode from 32 servers with many sums each, or from more servers with fewer.
[The protocol](../../docs/protocol.md#folding-and-unfolding) has the algebra. With 6 lanes:

| Servers that answer | 32 | 33 | 34 | 37 |
| --- | --- | --- | --- | --- |
| Widths asked of each | 6, 5, 4, 3, 2, 1 | 6, 4, 2 | 6, 3 | 6 |
| MB into the relay | 8.4 | 4.3 | 3.0 | 1.6 |

- **A query names the widths that it wants at once.** Asking for them after the scan would cost every retrieval a round trip. The
  server keeps the other sums for up to 4 s, within a bound in bytes, and gives each once.
- **Whom to ask follows from expected waits.** A server states its load in every answer, which is fresh but may be false. The relay adds how much
  longer than that the server has lately taken, which is true but a whole scan old. The 33rd and 34th are asked unless they are slow,
  and further ones only while they are not crowded ([`plan.rs`](../../crates/net/src/gather/answers/plan.rs)).
- **A straggler is waited for a little**, once 32 have answered. Then the others are asked for narrower sums.
- **Seven down is still an outage.** A retrieval completes only if 34 shares were heard from in the last 1.5 s. We ask for signs of life, and not for
  the absence of bad news, since a reader that has just started has no news and would otherwise go on with 33.

## What was compared

All figures are measured, once each, on [40 eight-core servers](../measurements/peak-on-forty-servers.md) with 400,000 full documents, 600 retrievals and 10 writes
a second. Each phase lasted 20 to 32 s. The build was a working copy from just before `8fa9c50`, where the losing rules are settings (added in
`8370ca2`, removed in `791c18e`). The number of lanes is still a setting. Nothing was refused in any of these.

| | Reader sends | Healthy: p99, MB | 6 down: p99, MB | With 40 ms to the servers, healthy | The same, 6 down |
| --- | --- | --- | --- | --- | --- |
| 3 lanes, always 34 answers, as before | 34 KB | 441 ms, 3.1 | 1,164 ms, 3.1 | Not run | Not run |
| 3 lanes with sums | 34 KB | 386 ms, 3.1 | 461 ms, 5.3 | 768 ms, 3.2 | 910 ms, 6.5 |
| **6 lanes with sums** | 65 KB | 358 to 418 ms, 1.8 | 522 to 650 ms, 4.8 | 664 ms, 2.5 | 1,118 ms, 7.0 |
| 9 lanes with sums | 97 KB | Not run | Not run | 729 ms, 2.5 | 829 ms, 6.6 |

The near figures for 6 lanes are the three long runs of `791c18e`.

**We kept 6 lanes.** Doing without the slowest servers is what matters with 6 down, and any number of lanes does that. Six lanes also save two fifths
of the bytes on a healthy day, which is nearly every day. Nine saved no more, and pass the 80 KB that a reader may send.

**The choice is less clear with 6 down.** There 6 lanes had the worst p99 of the three, both near and far. The servers are then at 94% of their capacity, where
runs of one build differ by a quarter, so single runs cannot settle it. At 40 ms we can say only that sums still carry the peak, and that 6 lanes still save bytes
while healthy.

## Tuning, and wrong guesses

- We first called a server crowded at half of its largest batch. Relays then gave up the cheap single sum too early: 2.1 and 2.7 MB at the peak.
  At 85% it is 1.8 MB, and the p99 is much the same (348 and 363 ms, against 358 to 418).
- We thought that slow servers should always be left out. In an overload all are slow, and relays ended up asking only 32: 6.0 MB a retrieval at 800/s, of which
  732 were answered. Now no more than 6 working servers are left out, and a straggler gets half as long again while there are spares. That gave 794/s at 3.4 MB.
- Asking all 34 and leaving the slow ones only afterwards does not work, since they still scan what they will not finish. The median rose to 591 ms within
  seconds of the loss.
- A hostile review found that a relay could pass a narrow sum off as a wide one, and learn from what verified. [The width is now bound into the mask](../measurements/hostile-review.md).

## Overload

> **Superseded** by [one queue and one hedge](one-queue.md), as are the margins for stragglers above.

A relay used to refuse whatever it could not let in at once. It now keeps a queue in front of the same limit, and refuses only a retrieval that is likely to wait
over 2.4 s. Waiting there costs the servers nothing, and the choice of servers is made when the wait is over. A reader's second try at a retrieval that another relay
already has is refused if the queue is longer than 0.3 s, since otherwise a burst would double itself.

Servers queue too, for readers without a relay. They serve in order of arrival, so that a burst only waits, and when full they drop their highest ticket, so that all drop
the same queries. Each relay has a line of its own, so one that floods delays only its own readers.

| Measured, once unless it says otherwise | Result |
| --- | --- |
| 1,800/s for 12 s, before the tuning above, from 3 generators that fell 1.8 s behind | **463/s answered**, at 8.8 MB each, and 34 refusals later than 3 s after its end |
| 2,200/s for 16 s on a capacity of about 780/s, after it, from 7 generators | 794/s answered, and nothing refused from 3 s after its end |
| Twice the capacity for 2 s, on 320 cores (`791c18e`) | **183 refused**, of about 3,200 in the burst |
| The same on servers held to 160 cores (capacity 376/s) | None refused in 2 bursts at `791c18e`, or in 3 with `6229ee8` |
| 7 down at 600/s | All 9,008 refusals said "outage", after 1.4 s at the median and 2.3 s at most |
| Without a relay, 1,900/s on a capacity of about 600/s | **112/s answered** |

`6229ee8` judges the queue by the rate of the last 0.75 s too, because the rate from before a burst is too low. We believe that this caused the 183 refusals, but the
smaller library did not reproduce them, so the fix is not shown.

The target of 95% of capacity without a relay is missed. The 7 machines that played the readers each had to receive over 240 MB/s, which is their limit, and most
retrievals ran out of time. So we do not know how much of the collapse is the servers' queue, which in its unit test keeps 95%.
