# Workers hold the long documents of up to 16 slots

## The problem

A private read must touch its whole class. At ten million documents the class of 16 slots is 15.5 GB a server, and 25 such reads come each second. From a disk of 2 GB/s one pass takes 8 s, and a read should take 4.

## What was built

Beside its part of the documents, each worker holds the same part of a *shelf*: as many of the class's pieces as fit in three quarters of its memory. A query's terms are split. Those on the shelf go to the workers, and the rest to the disk, and the sums are added.
So a piece that is new, a row that only an older snapshot has, and a worker that is too small all take the way that was there before, and no snapshot needs a view of its own.

A piece keeps its place. Each run of 1,920 places has pieces of one range and is packed by itself, and all runs share one circle, with a weight of a quarter. That is the scan of [the hands](hands.md), with other piles.
The server checks every sum by fingerprints, as for documents.

| Option | Why not |
| --- | --- |
| A view for each range and snapshot, by the rows' numbers | A dropped row renumbers all later ones, which would all be packed again |
| A circle for each range | The first range has 170 times the pieces of the last, and equal weights would make it the slowest by far |
| All of the class, or none | A library that grew past its workers' memory would fall back to the disk at once, and load 15 GB again whenever it shrank |
| The server's own memory too | It has no fingerprints, so it would need the scrub as well. A library of that size has workers |
| The index on the workers too | A server tells blocks by their length and not by their region, and workers that were sized for documents must go on working. Not built, since [it became cheap enough where it is](one-share-at-the-peak.md#the-indexs-scan) |

## What it gained

On many machines a range took 1.0 to 1.2 s at the median server, and a long read 2.5 to 3.1 s on the line, [at a tenth of the peak's rate](../measurements/ten-million.md). There is no run from the disk to set beside that.

By the example `beside`, with a quarter of the bytes, on 8 cores of a Zen 4 machine with a load of 110, one run each:

| Plain reads a second | Their wait alone, median / p99 ms | Beside 25 long reads | The long reads' wait |
| --- | --- | --- | --- |
| 300 | 32 / 79 | 41 / 90 | 800 / 905 |
| 600 | 33 / 61 | 56 / 119 | 899 / 1,108 |

We tried weights of an eighth and a half (`archive/shelf-weights`) only on a machine without GFNI, which all three overloaded. So the quarter rests on calculation.

## What we got wrong

- **We counted the multiplying, and not the bookkeeping.** Each range looked up its pieces one by one, and so did the check of its sums: 0.4 and 0.3 µs a piece on a busy machine, or about a core at the peak. Where a range's pieces lie is now kept for as long as the rows and the shelf stay, and the check reads a table.
- **Two threads for messages were thought enough,** as they are at 600 queries a second. A server that starts with workers now has one for each core. That and the point before were changed together, and not measured apart.
- **A status walked all wide rows** whenever any piece was missing. It now goes through the missing ones.
- Reading the next pieces while an update is sent was meant to halve the time to load. The one run since had other machines and two workers, and was no quicker.
- A review made within the project found that a shelf was dropped before the next had come, whenever that added over 32 pieces. So a worker unpacked everything at each step of its loading. Both sittings had that fault.
