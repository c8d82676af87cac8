# Workers in place of cells

A library could grow only by cells: further sets of 40 servers that every party knew of. Slices were fixed for life, a write needed every cell, and cells and their rosters
caused about 50 of our bugs. Now there are always 40 servers, and each operator gives its own as many [workers](../../docs/workers.md) as it likes.

All figures are from one rented machine of 32 virtual EPYC cores **without GFNI**, so its scan is about a third as fast as the capacity guide's. Each is given for three runs.

## Workers against cells

`bench/workers-or-cells --documents 10000 --seconds 5`, with seeds 1 to 3: 160 machines as processes, Zipf's popularity, and 10 writes a second. Cells are of `e5c198a7`. The deletion of cells was
being written meanwhile, and went in after this result. The tag `last-with-cells` has them.

| Slices × replicas | Most reads a second | With a tenth of the machines lost | Processor ms a read | A write's median, ms |
| --- | --- | --- | --- | --- |
| Cells, 4 × 1 | 95, 107, 97 | 83, 115, **an outage** | 241, 258, 257 | 1,781, 1,536, 1,583 |
| Workers, 4 × 1 | 122, 134, 141 | 139, 125, 86 | 212, 224, 226 | 1,294, 1,320, 1,364 |
| Cells, 2 × 2 | 68, 57, 64 | 59, 74, 132 with **every write refused** | 311, 295, 425 | 1,826, 1,608, 1,810 |
| Workers with copies, 2 × 2 | 127, 110, 96 | 116, 98, 84 | 213, 250, 246 | 1,338, 1,362, 1,543 |
| Workers with parities, 2 × 2 | 111, 102, 93 | 102, 99, 81 | 231, 229, 260 | 1,359, 1,414, 1,399 |

The last two columns are at 150 reads a second. We meant that as a moderate load, and it overloaded every arrangement, so waits below capacity were not compared.

**Workers are worse in one way.** A share's server is a single point of failure, which a share in two replicas was not. With 16 of 160 machines lost at random, counting gives:

| The chance that | Cells, 4 × 1 | Cells, 2 × 2 | Workers |
| --- | --- | --- | --- |
| reads stop | 27% | nearly 0 | 6.9% |
| writes stop | 27% | 27% | 6.9% |

## What one server does

`bench/workers --documents 1000`, with steps of 8 or 10 s. Every answer was checked.

| | Goal | Measured |
| --- | --- | --- |
| 8 workers against 8 times one | 85% | **Missed: 57%, 82% and 90%.** That is 598, 865 and 800 answers a second against 131, 132 and 111 |
| Answers a second that a server passes on | 3,000 | 3,000 with a p99 of 13, 10 and 9 ms, on 2.6 cores. At most 5,325, 5,798 and 5,304. The shard had 200 stripes, so that the workers were not the limit |
| A write's median with no workers, and with 20 a share | within 100 ms | 84, 85, 73 ms, and 158, 115, 97. Since writes send patches, for which the server reads the earlier piece from its disk: 98, 89, 91, and 184, 119, 133 |
| An idle relay's processor ms in 5 s, likewise | no more | 91, 56, 79, and 55, 95, 54 |
| The server's peak memory with a shard of 4.4 GB | | 130 to 146 MiB, in one run |
| From one machine a share to four, with 6 servers down | no refusal | 4 s for all 34 operators. Of 2,464 operations none was refused or wrong |
| 1,002 processes: 6 servers killed, and 5 of every other's 24 workers killed, paused or cut off, and brought back | no refusal | Of 1,315 operations none was refused or wrong. The p99 was 79, 65 and 91 ms. Slow and wrong workers have run only in the simulation |

**Why 8 workers fall short.** The first three runs gave 58%, 61% and 67% on virtual cores 0 to 7, which may be pairs of one core's threads. Those above use every other core. As a control, eight bare scans of
an eighth of the stripes each, with no server and no network, ran on those cores after each run. The slowest of them answered 560, 933 and 800 a second, and the workers came within 8% of that each time.
So the link costs little. With no spare, a share goes at the pace of its slowest core, and this machine's cores are uneven. An eighth of the shard also scans 6 to 9% less efficiently than the whole.

## The design, and what else we considered

- **Columns are dealt out 64 at a time.** Contiguous ranges would give the first worker all of the narrow stripes. Dividing the stripes instead would have every worker send a whole sum.
- **Workers keep their totals only as a cache.** Sending all six lanes is simpler, and six times the traffic. A request for further sums carries the query again, so another worker can scan for it if the first has died.
- **One numbered `Update` carries all of a worker's state.** The first design had a heartbeat beside it, on another connection, and a review made within the project showed that the two race.
- **The joined sum is checked, not each part.** That costs the same for any number of slices. Parts are checked only after a failure, to find who was wrong. The card's own fingerprint let two wrong bytes of
  one column cancel once in 255 times, and decoding a parity turns one wrong byte into just that. So both now use the scheme's, which misses once in 2^56.
  The first check expanded the query and followed a pointer to each piece, and the server spent about 2 ms on a query over 16,667 stripes. It now scans a flat table, an axis at a time. We did not time that change by itself.
- **Slices stay as they are when workers are added.** At first they followed the length of the list. Then every addition loaded all workers anew, beside what they held, just when they were full.
- **The server's own scan is not a worker in its own process.** That would be one path and not two. But every small library would then pay for fingerprints, and could no longer mend its disk from memory.

## What the simulation found

Sixty seeds change every server's list again and again, and fail workers, on top of the usual faults. The stories for each fault had passed. The seeds found three ways to refuse a read needlessly:

1. A connection that was reset marked its worker as down until the next update. Now a reset counts only if the worker has also been silent for 2 s.
2. A server that had restarted and was loading its workers said `Unavailable`, which is final. It now says `Behind`, as one that loads its own memory does.
3. Just after a partition healed, a server still took all its workers for lost. A query now gives them the time of one connection first.

## Open

- Further sums that must be scanned again take no place in the server's queue. That happens only after a worker has failed or was late.
- Workers do nothing for searches of the text, whose blocks the server scans itself.
- A restart of the server loads every worker again, because the fingerprints' weights are kept nowhere.
