# Importing millions of documents

## The problem

Published case law comes as one compressed CSV of millions of opinions. `put` took only files, listed all of them first, and stored each again when it was repeated.
The aims were 1,000 documents or 50 MB a second, with readers' p99 less than doubled, at most 2.5 times the bytes received by the servers, and each document stored once across a kill.

**All figures here are of the tests' build, on 4 cores that held the writer, the librarian and all 40 servers, with folders in memory.** The machine's other 28 were overloaded by builds, so one
setting's pace varied by a third. Processor time for each document varied less. A figure is of one run unless it is a range. `bench/import` makes them.

## Going on after a kill

| Option | Why not, or why |
| --- | --- |
| Send all again, and let the librarian leave alone what is there | Always right, but at 9 million it repeats two and a half hours, and reads every stripe back |
| Remember a position in the input | A pipe cannot seek, a mended row shifts the rest, and writes end out of order |
| A fingerprint of each document in the listing | Needs no local state, but puts 8 incompressible bytes for each into 40 servers' manifests and every listing |
| Derive each write's id from its content | Receipts are kept for a minute, and a manifest would confirm a guessed document |
| **Notes of 16 bytes, checked against the listing, and the first option for all else** | Chosen. The notes only save time, so they need no sync, and losing them loses nothing |

So a document that somebody deleted between two runs is stored again. One that somebody replaced with other bytes *of the same length* is left as they wrote it.
Memory is not strictly bounded: telling that two records have one name takes about 15 bytes for each.

## Reading the records

CourtListener's files come from PostgreSQL, older ones with doubled quotes and newer ones with backslashes. We meant to use the `csv` crate. It never reports a stray quote, so a row that lacks its closing one
swallows the next and still has the right number of cells. Our own reader of one row is strict, and that also tells the two quotings apart: nearly every row with a quote in it is sound in only one.
After a bad row, lines are passed over until one has the right number of cells *and a quoted one*, or `Ash, J.` in an opinion would become a document.

Of 96 variants of two samples, as people and spreadsheets save them, none was misread. In 8 some rows were refused: control characters, dates as serial numbers, fences, comments and a trailing comma.

## Where the time went

The floor for a text of 15.5 KB is about 1.1 ms of one core: 0.5 for one compression at level 9, 0.1 for a signature and its check, and 0.5 for coding, hashing and storing its share of two stripes on 40 servers.
That is an estimate from the profile. Four cores would then take 3,600 a second. These are 30,000 texts, in ms of processor time for each:

| After | Writer | Librarian | Servers | In a commit | A second |
| --- | --- | --- | --- | --- | --- |
| The first version | 1.43 | 3.75 | 2.83 | 89 | 325 |
| No guessing of a code page for UTF-8 (writer); a line is prose at its third word (librarian); 1,024 places and longer lingering (servers) | 0.84 | 1.93 | 1.27 | 462 | 706 |
| The writer compresses at level 1, on few threads, since the librarian does it afresh | 0.32 | 1.93 | 0.97 | 484 | 930 |
| Patterns with `\b` use ASCII's where that is the same | 0.31 | 1.56 | 1.34 | 469 | 822 |
| Sealing, the directory, and the changes of the next section (four runs) | 0.31 to 0.33 | 1.53 to 1.61 | 0.86 to 1.04 | 455 to 484 | 812 to 1,026 |

The three changes of the second line were made together. Each falls mostly on one role, but larger commits helped the librarian too. Fewer threads took the writer from 1,116 MB to 409.
Three librarians took 542 a second, since each guesses and compresses every document. We are 2.5 times above the floor, and the largest part of that is guessing details.

- **A wrong guess:** that one `\b` was the culprit. Removing it gained nothing, and nor did a quick `is_match`, because the same pattern had a second and was used through `captures`.
- **Full slots had become slow because of code pages.** None of the four suspects in [the entry on rows](rows.md) was the main cause. Every file that was no PDF went through the detector, and random bytes took it 20 ms a slot.
  On 32 cores that mostly hid; on 4 it made 96 a second, against 369. Counting control characters first took the writer from 21.6 ms to 1.1.
  In three turns each they then went at 282 to 353 a second (74 to 93 MB), and at 376 to 433 in the release build of 4d0bcc67. What is left is 0.5 ms in the writer and 1.1 in the librarian, which now
  hash each write for its signature and seal it, and 0.6 in the servers. We did not part those from the difference between the builds.
- **A lone upload** of a full slot took a median of 1,101 ms in 4d0bcc67, 1,156 before that fix and 1,135 after. So the detector was 20 ms of it. The 100 ms that [the peak](../measurements/the-peak-with-six-down.md) showed are not explained by that, since its writers use no detector.

## The bytes that servers receive

The code alone makes 1.67 times the compressed bytes, and a record's header and seal make that 1.70. Every server also gets every manifest, so each byte there counts 40 times.

| After | Over the compressed bytes | Over the files' |
| --- | --- | --- |
| The first version, on these few cores | 3.38 | 1.10 |
| Commits of about 500 | 2.58 to 2.62 | 0.84 |
| Sealing; a manifest's names compressed from 16 rows; a commit seats its longest first | 2.27 to 2.31 | 0.75 |

The last two were made together. On paper, compressing saves 0.2, and the order matters for writers that do not sort. We had left manifests uncompressed so that two librarians would make the same bytes, but they
already rely on zstd for that in every document. Lingering now lasts up to a second while one writer has the librarian to itself, 200 ms as before if another waits, and not at all beyond a stripe's worth of bytes.
So **ordinary uploads beside an import make its commits smaller,** which we did not measure.

## Ten million documents

`up --documents 10000000 --sizes tiny` took 83 s, 2.8 GB of memory and 6.4 GB of disk before sealing. With sealing and `--case-names` it takes 191 to 209 s, 5.5 GB and 17 GB. The rest is with case names.

- **Seating** had a map of names for each stripe and a set of all keys. The names are now packed, and the directory is asked for keys. A librarian has 2.9 GB, and 3.4 after an import.
- **A librarian that starts cold** acknowledged a write after 17 s, and after 15 once seating made no `Name` for each row (21.6 and 17.5 s of processor time). That misses the 10 s on these cores. A standby that runs has all this done.
- **The limit on memory** counted four copies of every title, on servers too, and would have refused uploads on any librarian below about 11 GB. It now counts what nodes hold.
- **An import** went at 675 and 375 a second, and servers received 2.44 and 2.56 times. The librarian's cost hardly grows (1.7 and 2.1 ms). The servers' does (3.5 and 4.9 ms for all 40), since 500 names change
  500 buckets of the directory, which each server hashes and codes. That is a tenth of a core for each server at 1,000 a second.

## What is not shown

- **Readers' p99 was far more than doubled** in both trials, in a library of 50,000 texts. No read was wrong or refused. With the 40 servers, the relay and 15 reads a second on two cores, 255 ms became 7.8 s: those cores were simply full.
  With three cores, 10 reads and 553 documents a second, the median went from 61 to 71 ms, but the p99 from 156 ms to 1.3 s. We did not trace that. Suspects are that all 40 take in each commit and build each checkpoint at about
  one moment, and the machine's other work. A real server gives an import 2 to 12% of one core, but real machines are unmeasured. A credential's rate bounds an import at 100 writes a second for each retrieval.
- A fault kept real servers from building checkpoints while the figures with sealed names were taken, those at ten million too, so they lack that cost. Once it was mended, the 30,000 texts went at 843 to 917 a second
  in three runs, and servers received 2.29 to 2.33 times. The second trial above is from then too. The blobs that servers fetch for a checkpoint are not counted.
