# Overload

> **Superseded in part.** Admitting whole retrievals and shedding by ticket still stand. But relays and servers now queue a burst for
> up to about 3 s rather than refuse it, so the target of refusing within 1 s, and the figures below, are those of `88e7430` and before.
> [Refusing at the door](refusing-at-the-door.md) has the present rules.

The target: offered three times its capacity, a library completes 80% of capacity, refuses the rest within 1 s, and is
back to normal within 5 s. A retrieval needs 34 of 40 servers, so servers that each shed different queries complete
almost nothing. There are two controls. A relay admits whole retrievals, as many as have lately been finishing in 750 ms
(then in `admission.rs`). Servers rank queries by a random ticket that is the same for all 40, and give out a
limited number of places in the scan. Readers without a relay meet only the second control. Since these runs, a reader
that a relay turns away [tries one other](choosing-a-relay.md).

**Relayed, refusal and recovery meet the target, and throughput did where capacity was measured beside it. Direct, the
target is missed.**

    bench/overload 100    # 4 s at 50/s, 10 s at 300/s, 7 s at 50/s, and 10 writes/s

All 40 servers on one 32-core EPYC (Zen 3, no GFNI), 5 GB. Each row is another sitting, and the machine's speed varied.
"Capacity" is the highest rate without a refusal in a short sweep just before. No write was refused, and every run was
back to normal within 1 s.

| Version | Route | Capacity | Completed a second | Refusals' p99, ms | Slowest refusal, ms |
| --- | --- | --- | --- | --- | --- |
| `d13271d` | relayed | 100 | 95 | 851 | 1584 |
| `b72b678` | relayed | 75, 100, 100 | 77, 94, 100 | 496, 420, 361 | 716, 745, 568 |
| `c176486`, slow sitting | relayed | not measured | 73, 74, 72 | 462, 475, 493 | 762, 857, 809 |
| `d13271d` | direct | not measured | 66 | 917 | 1010 |
| `b72b678` | direct | not measured | 62, 69, 85 | 1097, 747, 639 | 4413, 892, 803 |
| `edcc1a6` | direct | 105, 105, 90 | 63, 59, 67 | 871, 909, 501 | 1169, 4407, 872 |
| `6fbe021`, slow sitting | direct | not measured | 45, 45, 52 | 799, 1132, 1017 | 4432, 4418, 4425 |
| `c176486`, alternating with it | direct | not measured | 56, 51, 52 | 951, 1047, 731 | 1406, 4404, 4407 |

The `edcc1a6` runs were offered three times their own capacity, and all others 300/s.

## What changed after the first run

- A server kept a query waiting 600 ms, and the relay then asked stand-ins one by one, each of which could wait as long.
  Now it is 250 ms, and each "busy" brings in three stand-ins. That brought relayed refusals under 1 s.
- A server's batch limit fell by one for each slow answer, so one slow turn of 256 took it down to 16. Now it is set to
  what that turn shows would fit in 1.2 s, and places come free evenly over the turn.
- Queries cancelled after a few small units made a turn look quick, and grew the batch. `c176486` ignores them. The gain
  in the last two rows is within the noise.

## What is still wrong

We guessed that even places would make servers agree on a cut-off and so repair the direct case. They did not: it
completes 56 to 74% of capacity. The likely causes, untested: 40 servers on 32 cores run at different speeds, so their
cut-offs differ; and a server starts by allowing a batch of 256, which here takes 3 to 4 s, near the reader's deadline.
A relay's first burst of 384 is also too large for a library this slow, so admitted retrievals had a p99 of 2.7 to 3.7 s.

On a machine swamped by other work (load average over 150), two direct runs of `30c5ec0` left reads unanswered for 30 s.
We put that down to the queue behind catalog updates that `353d312` removed: none of 14 direct runs since has shown it,
though only two of those were on such a machine. There the limits above do not hold either: refusals took up to 7 s.
