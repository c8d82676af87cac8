# Compression and long documents

**The problem.** Of 598 real opinions, 131 were refused for being larger than a slot: 45% of all pages, and the leading cases
most of all. 99.5% of them are within 1 MiB, and the largest has 2.7 MiB. A retrieval must not show how long its document is.

All figures here were measured on one 32-core machine that was busy with other work, so times are rough.

## Compression

`cargo run --example compression -- FILE...` at 5bfe71d. *Scanned* counts each part up to the width of its stripe, and
like *stored* is a share of what the files would cost as they are.

| Files | zstd level | Stored | Scanned | Within one slot | Compressing, MB/s | Slowest expanding, MB/s |
| --- | --- | --- | --- | --- | --- | --- |
| 144 opinions as text, 8.5 MB | 1 | 36.6% | 44.2% | 144 | 212 | 598 |
| | 3 | 34.1% | 42.1% | 144 | 172 | 631 |
| | **9** | 31.4% | 39.3% | 144 | 40 | 646 |
| | 15 | 30.3% | 38.5% | 144 | 8 | 517 |
| | 19 | 30.1% | 38.5% | 144 | 3 | 496 |
| 36 PDFs within a slot, 5.3 MB | 1 | 86.9% | 89.2% | 36 | 840 | 3,147 |
| | **9** | 86.0% | 87.1% | 36 | 167 | 3,073 |
| | 19 | 85.8% | 87.1% | 36 | 11 | 2,542 |
| 8 larger PDFs, 6.3 MB | 1 | 93.3% | 92.9% | 3 | 566 | 3,657 |
| | **9** | 92.5% | 91.3% | 3 | 93 | 4,295 |
| | 19 | 92.3% | 91.3% | 3 | 7 | 3,948 |

We began with level 15 and took 9: the higher levels save one point more of text at 5 to 13 times the cost, and almost nothing of a
PDF. Level 1 is tried first, so that bytes which do not compress cost a writer little. Compression takes 61% off the scan of
text and 13% off that of PDFs, and makes 3 of the 8 larger PDFs ordinary documents.

The limit on a document is on its own length, not on what it compresses to. Otherwise a person could not tell beforehand what
will fit, and a library without long documents would have to allow for expanding more than a slot.

## Hiding the time that expanding takes

A program that makes its next request as soon as `get` returns would show it. `get` already returns at a moment that was set
before decoding began, so the question was how long that pause must be. If one slot could expand to the whole 4 MiB, every
plain retrieval would have to wait about 20 ms more. So a slot may expand fourfold at most, and a document that compresses
better is cut into more parts than it needs. The pause then grows by 4 ms where long documents are allowed, and not at all elsewhere.
The longest of the five texts that we extracted, 452 KB, is well within that.

| Compared, at 52de1ff | With the pause taken out | As built |
| --- | --- | --- |
| `Client::get` of 1 MiB in one slot, and of a missing name: last reply to closing | Longer in 144 of 200 rounds, p = 4e-10 | No alarm in 200 rounds; 0.63 ms would have shown |
| The command, saving 800 KB of text or nothing: start to exit | 9.8 ms longer, in 100 of 120 rounds | 0.3 ms shorter, and longer in 59 of 120 |

The second row is why the command puts off its exit too. It had closed its connections before decoding, which we had thought
enough, but the next `get` of a script shows when the last one ended. That took the command from 33 or 44 ms to 70 ms.

## Where the parts are recorded

We weighed two ways and built the second.

1. *A list of slots in a document's entry.* Every format and every user of the catalog would have had to know of parts.
2. *Each further part is an entry of its own*, under the document's name and a character that no name may hold. The index, the
   binding to a snapshot, checkpoints, tidying and repair did not change, and an ordinary document's entry grew by one bit.
   A part that does not exist is a missing name, which already fetches and verifies an empty slot.

A write is one commit whatever it holds, so it is whole or absent for the same reason as before. Parts are cut evenly, so they
have one width and are seated together. Each slot begins with 8 bytes: the length, the number of parts, and whether it is compressed.

The one bit marks a text as belonging to its PDF. Without it, deleting `a.pdf` would delete an `a.pdf.txt` that somebody had
uploaded. For the same reason an export keeps texts in a folder of their own.

## Who chooses the class

It is tempting to fetch 4 slots when the catalog says that 4 are enough. But then a retrieval of 16 says that the document is one
of the 3 in 598 that are over 1 MiB, and the class depends on the name. So `--long` always fetches 16, and a person who accepts
the trade can ask for `--long=4`. The reading room offers only 16, and offers the text first. A long retrieval received 4,222,109
bytes for each of the 8 larger PDFs.

## Its pace

Sixteen slots can be more than a credential's burst, and more than a slow link brings before the deadline. So slots are asked for 8
at a time, one that is turned away is asked for again with fresh queries, and the deadline moves while slots keep coming, by 15 s at most.

Our first version tried a throttled slot again every 300 ms, and failed the simulation's test of low rates. Each server counts a
rate for itself, so tries that come faster than the rate can each be let in by too few. Slots now go at the credential's rate once one is turned away.

We also first raised the size of request that a writer may send in every library. The test of oversized requests caught that, and the limit now follows the roster.

Servers keep a replaced snapshot for 8 s. So while writes go on, 16 slots need a rate of 2 and a link of about 5 Mbit/s (worked out,
not measured). Below that a long retrieval is refused, and the text still comes.

## Evidence

The trial ran at 52de1ff. The rest ran on that change before it was rebased and given the two fixes above, and 40 of the seeds ran again afterwards.

- 181 files of one corpus and the 8 larger PDFs came back byte for byte, by `get` and by `export`.
- 150 seeds with long documents kept the promises. They had 97 long writes of unknown outcome, and read back 1,148 texts. With
  the removal of a replaced PDF's text taken out, 6 of 6 seeds failed.
- 30 s of 40 reads and 3 writes a second on 500 documents, half of the puts long, while 6 servers, a librarian and a relay
  failed and 3 more servers were wiped: 1,301 operations, none refused and no violation.
- The wiretap made 3,744 visits over 7 pairs and raised no alarm. Its closest call among 1,007 tests was p = 1.6e-5, in the agreement between
  servers' queries for `sixteen-for-compressed-and-long`, which chance gives in about one run of 60. 600 more rounds of that pair gave p = 0.07.
