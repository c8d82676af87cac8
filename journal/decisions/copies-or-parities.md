# Spare workers hold parities, not copies

[Workers](workers.md) beyond the number of slices can hold copies of slices, or Reed-Solomon parities of them. The scan is linear, so any S different parts give the sum.

We expected parities to cost P/S more work, since all S + P would be asked. They need not be: the server asks the S least busy, as it does with copies, and asks another only when one is late.
Both then do the same work in the same memory, and differ in one line of the placement.

`bench/workers spares`: one server, 8 workers of one core in 4 slices, a shard of 1 GB, overloaded. Three runs, on the machine of [the other figures](workers.md).

| Answers a second | All 8 up | One lost | Losses that are always survived with no pause |
| --- | --- | --- | --- |
| Copies | 672, 598, 671 | 336, 283, 336 | 1 |
| Parities | 366, 647, 633 | 445, 511, 422 | 4 |

A lost copy halves the server, since its twin must scan for every query. A lost parity should cost an eighth, and cost a fifth to a third. These ran on the uneven cores 0 to 7, which may explain that and the 366. We did not repeat them.

Parities cost the server arithmetic, in loading and in joining. In a whole library of 2 × 2 on shared cores they answered 111, 102 and 93 reads a second against the copies' 127, 110 and 96.
There a lost worker's core goes to its twin, which hides what copies lose.

**Parities are the default.** They also allow one spare for four workers, where copies need four. `copies = true` in `workers.toml` is kept for this comparison.
