# Holding the shard once, in the kernel's order

## The problem

At the peak the servers [were busy](../measurements/where-the-time-goes.md), and a pass took about as long as reading the shard *and* multiplying it, one after the other. The kernel cut every row into
bit planes on every pass. A prototype that kept a second, packed copy took the wait with 6 paused from 553 / 1,606 ms to 386 / 626. But it held the shard twice, never gave memory back, and repacked
whatever one query's old snapshot differed in.

Three things make it hard to hold the packed copy alone. A row is one bit of each byte in its lines, so reading or writing it touches eight times its size. Queries on the scan name several snapshots at once.
And stripes differ in width, while a pack is as wide as its widest row.

## Options

Only the first and the last were built. The figures of the others are estimates, for 16,667 full stripes, 600 queries and 10 writes a second.

| | How | Why not |
| --- | --- | --- |
| Each unit follows its batch (the prototype) | The thread that is about to scan a unit makes it hold what the batch's snapshots have in common | A single query for an old snapshot rewrites rows in every unit, twice. With one copy, each would first have to be read back |
| Correct at scan time | Multiply the packs for everybody, and add the difference for a query whose snapshot differs | The difference needs the packed row, read back in every unit. A query 600 rows behind adds about 30% to everybody's pass |
| Packs that never change | A write copies its pack, and a query holds the packs that it began with | No locks, but 25 MB and about 5 ms for each write, or else some percent of dead rows |
| Slots that follow stripes, with the kernel picking coefficients | As the plain scan did | With mixed widths a pack's stripes are scattered, and picking is then done 19 times for each lane, once in each band |
| **Slots in any order, changed in rounds** | A query puts its coefficients into slot order once, as it joins, with zeros for pieces that its snapshot lacks. It adds its other pieces plainly | Chosen |

The zeros are what make it simple. A slot whose coefficient is zero in every query may hold anything, so it can be rewritten while the scan goes on. A round therefore gives out a table without the slots
that are to change, waits until the queries with earlier tables have ended, writes, and gives out the next table. That is read-copy-update, with a channel that closes in place of a count of epochs.
An old snapshot costs its batch one plain row for each stripe that differs, and moves nothing.

**Widths.** Loose pieces are sorted by width, and 96 in a row become a pack if they fill 90% of it. An empty slot takes the widest loose piece that fills 85% of it. A pack that falls below 85% is taken apart.
So packs take at most 1.18 times what they hold. What cannot fill a pack stays loose, and so a library of under 87 stripes is never packed, and takes no more memory than before.

**Memory.** A server loads its pieces in the order of their hashes, and packs them in the order of their widths. We had meant to keep one arena of huge pages. But a huge page goes back only when all 8 or 9 pieces
in it have gone, which by calculation peaks at 1.7 times the shard. So loose pieces have an arena of small pages, and a round moves a 24th of the shard.

| 16,667 stripes, after loading | Packed | Memory over the shard's size | At most |
| --- | --- | --- | --- |
| Full | 16,608 | 1.01 | 1.05 |
| Of random widths | 16,416 | 1.02 | 1.18 |

**Damage.** The scrub reads each piece back out of its pack and compares it with the file, as it did with the plain copy. A flipped bit belongs to exactly one row, so it is found within the same hour.
A slot that a piece leaves is zeroed, so nothing of a purged document stays in a pack. Memory that is freed is not wiped, as before.

**One scanner.** The blocks of the text's index had a second set of threads, look-ups ran on the runtime's blocking threads, and each of a worker's holdings had threads for every core. Now each is a *circle* on one set
of threads, which share their time by fair queueing. What other circles take counts in a circle's expected turn, and so in the server's load. Long reads, repair and staging do not run there yet.

## What it gained

The [table of the peak](../measurements/where-the-time-goes.md#with-the-packed-shard) has what caseworkers gained, and [the kernel](packed-kernel.md) has an entry of its own. Below is one server's scan alone, on 8 threads,
with ten commits a second: `live 1 8 16667`. Waits are median / p99 in ms, and the builds took turns.

| | `ff512f66` | Packed |
| --- | --- | --- |
| **Zen 4 with GFNI,** the median of 40 machines that ran at once: the most a second, once | 576 | 640 |
| At 400 a second, which is 70% of that | 195 / 242, 196 / 234, 193 / 240 | 98 / 132, 99 / 130, 102 / 141 |
| The same, on the machine at the 90th percentile | 335, 316, 330 | 145, 143, 150 |
| At 500 a second, once | 232 / 300 | 106 / 152 |
| **Zen 3 with AVX2,** one quiet machine: the most a second | 233, 234, 233 | 271, 274, 265 |
| At 170 a second | 251 / 343, 260 / 355, 310 / 439 | 113 / 179, 121 / 186, 108 / 213 |
| At 300 a second, with random widths | 206 / 267, 202 / 304, 249 / 390 | 57 / 99, 49 / 82, 54 / 92 |
| One query at a time | 78, 80, 78 | 75, 59, 59 |

So the wait at 70% of the old limit is 0.50 to 0.53 of what it was with GFNI, where we wanted a half, and 0.35 to 0.47 with AVX2. The limit itself rose by only a ninth and a sixth, since that is the multiplier's.

A whole library on that Zen 3's 32 cores, with 6 servers killed, waited 364 to 393 ms at the median before and 251 to 270 after, among 20,000 full documents at 100 reads a second.
Among 500 documents, which are never packed, it waited 21 to 24 and then 23. Its processor time for a read was 87, 95 and 105 ms, and then 104 to 106.

## What it costs

- After a start the shard is scanned loose for 2 to 6 s, in small pages, until one thread has packed it.
- A piece that a peer asks for, or that a patch is applied to, is read back in about 0.3 ms, where a copy took 0.02. That no longer happens under the inventory's lock.
- A shard that lacks pieces packs no new ones until it is whole, since it answers nothing until then. It does give up those that no snapshot has any more.
- The processor's scan beside a graphics card stays loose, because the card reads the pieces as they are.

## Wrong guesses

- We expected the hard part to be keeping old snapshots right. It was the memory during the first packing.
- We took a piece's bytes to be unused once the piece had gone. A review made within the project found that a handle on them can last longer, and then read another piece's slot.
- We let packs change only towards a whole view. So a server that was catching up kept all its outdated pieces beside the new ones, which could double its memory.
- The first test on real processes saw no packing at all. Its nodes were run by the trial's own program, which keeps no log.
