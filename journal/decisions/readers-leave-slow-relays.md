# Readers leave slow relays

## The problem

At the p99, half of one read's answers spent 165 ms on a wire of 40, and with almost no scan the p99 was still 320 to 450. We took that for rare stalls that every relay has.
The traces of [one sitting](priced-spares.md#what-was-compared), taken relay by relay, show otherwise. This is the time on the wire of each read's middle answer, in ms, healthy, for 31 relays of two cores.

| Relays | Median | p99 |
| --- | --- | --- |
| 16 | 44 to 47 | 50 to 64 |
| 7 | 45 to 51 | 71 to 108 |
| 8 | 47 to 70 | **133 to 525** |

A few minutes later most of the slow ones were the same. Their hosts took cores from them: we saw 12% on a middling one. TCP sent 0.5% of its packets twice, nearly all as probes, and no window held a sender up.
So relays are as uneven as servers, and a quarter of them set the p99. A relay has no shard, so its readers can simply go elsewhere.

## Options

| Option | Verdict |
| --- | --- |
| A reader learns from its own reads | One in 100 s is too few, as [before](choosing-a-relay.md). |
| It times its calls for news | Those are small, and miss what a full intake does. They also take in its own line. |
| It picks the relay that claims the least lag | A relay that returns rubbish would claim none, and get every turn. |
| A second relay fetches the same sums | It doubles the bytes that are the trouble, and sums are given once. |
| It skips a slow relay's turn | Two of its three may be slow, and the third would get every read. |
| **A slow relay gives up its own seat** | Chosen. |

A relay [takes](../../crates/net/src/gather/lag.rs) the root of the mean square of that middle answer's delay, over 5 s. Beyond 15 ms it tells 0.4% of its followers for each further millisecond, and at most a fifth, to move on.
The reader gives that [seat](../../crates/client/src/network/seats.rs) of its three to the next relay in its own order, and parks there, long before it reads. So a read pays nothing for the move.

- A relay can only lose readers by this, as it could by refusing them. Three relays still take turns.
- Four servers cannot move a median, and so cannot drive readers from an honest relay.
- If all relays lag, readers move in vain. Each move costs a connection and 330 KB, so the pauses between them grow from 2 s to 10 minutes until the next read.
- With three relays or fewer there is nowhere to go.

## What it gained

It was not timed by itself. In [the next sitting](../measurements/where-the-time-goes.md#with-spares-that-are-priced), on other machines, the p99 of the middle answer's wire with 6 paused was 87 ms with it and 110 without, although it carried more bytes.
The slowest relays had about a quarter fewer reads than the usual one. Of the slowest 1% of retrievals, a delay of all answers alike was the main loss in 3%, against 23% without. But with 20,000 documents the p99 did not improve.
