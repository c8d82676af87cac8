# What is in the index of the text

[Readings and serials](readings-and-serials.md) later changed how phrases are found, and how documents are numbered.
[Searching without a listing](search-without-a-listing.md) sealed the index, and changed the example `layouts`. [Lists of runs](lists-of-runs.md) replaced the filters.

"ineffective assistance plea bargain" found nothing among 598 opinions, and a caseworker who cannot find a case here asks a site that is not private.
[A search can fetch 16 blocks of 64 KiB](index-blocks.md), whatever is typed. This entry is about what goes into them. The target was that 90% of the first ten results agree with plain BM25
on real opinions. [The guide](../../docs/search-internals.md#how-the-text-is-searched) describes what was built.

All figures are measured, with the commit "Build the index on all of the processors" or the three after it, in the optimised dev profile. The machine was an AMD EPYC virtual machine
that was very busy with other work. So sizes and agreement are exact, and times are rough.

## Ranking, on 188 real opinions

`bench/text-quality` compares the first ten results with those of bm25s 0.3.18 and Tantivy 0.27 ([raw](../../bench/results/text-quality.jsonl)). The opinions are the Supreme Court's, of 2008 to 2015.

| Bits for a score | 40 written questions: bm25s given our stems | bm25s | Tantivy | 300 runs of 2 to 5 words from the texts: our stems | bm25s | Tantivy |
| --- | --- | --- | --- | --- | --- | --- |
| 4 | 98% | 94% | 93% | 87% | 85% | 84% |
| 6 | 99% | 96% | 95% | 96% | 92% | 91% |
| **8** | 100% | **96%** | **95%** | 99% | **94%** | **93%** |

We had planned on 4 bits, which miss the target. Most of what remains at 8 is not ranking: the references leave `ob-` `tained` as two words, and one has a newer stemmer.
Through the real command, with our own reading of the PDFs, the written questions agreed with bm25s at 96%.

The stemmers are `rust-stemmers`, which Tantivy has long used, and `porter2` in TypeScript. They gave the same stem for all 31,307 different words of these opinions.

## The size of a block, at 400,000 documents

The example `layouts` makes up each document from two real ones, which gives 472 million entries in lists ([raw](../../bench/results/text-layouts.jsonl)). Every real opinion thus has some 2,000 near copies,
and the first ten are all but tied. So agreement is a harsh measure here, and the last column is a lenient one: the exact scores of our ten, as a part of the best ten's. A real library probably lies between.

| Blocks in 1.05 MB | Room for words | Bits for a score | Lists | Header | Agreement | Score kept |
| --- | --- | --- | --- | --- | --- | --- |
| 4 of 256 KiB | 3 | 8, or down to 3 | 0.90 GB | 7 KB | 81% | 99.9% |
| 8 of 128 KiB | 7 | 8, or down to 3 | 0.78 GB | 11 KB | 60% | 99.8% |
| **16 of 64 KiB** | 15 | **8, or down to 6** | 0.65 GB | 17 KB | **58%** | **99.3%** |
| 16 of 64 KiB | 15 | always 8 | 0.66 GB | 17 KB | 63% | 99.2% |
| 16 of 64 KiB | 15 | 8, or down to 3 | 0.64 GB | 18 KB | 43% | 99.0% |
| 16 of 64 KiB | 15 | 6, or down to 3 | 0.60 GB | 16 KB | 29% | 98.9% |
| 16 of 64 KiB | 15 | 4, or down to 3 | 0.54 GB | 15 KB | 20% | 98.5% |
| 32 of 32 KiB | 31 | 8, or down to 3 | 0.50 GB | 26 KB | 29% | 98.5% |

Every row was given 16 blocks, so the larger blocks' figures leave out what they would lose by having room for few words. The written questions have 5.6 words on average, and a recent part halves the room.
That rules out 256 and 128 KiB. **So at full size the first ten are nearly as good as the best ten, but often not the same ten.** The cause is that a word in over an eighth of the documents overfills its block.

Such a list can have coarser scores, or fewer documents. Going down to 3 bits, as we first did, was the worst choice. Stopping at 6 keeps the most score.
Letting a long list spill into blocks that a short question leaves unused was not built, and is the next thing to try.

## Phrases

Positions would be several times the index. We keep a Bloom filter of each document's pairs of neighbouring words, which is asked only about documents that have the words. It missed no phrase.
The table shows how many of the first ten results had the exact phrase, on the real opinions.

| Bits for a pair | At 400,000 documents | 25 legal phrases | Runs from the texts, with uncommon words at both ends | Any runs |
| --- | --- | --- | --- | --- |
| 3 | 0.6 GB | 83% | 44% | 34% |
| **5,** in a large library | 0.99 GB | 93% | 60% | 45% |
| **12,** up to 100 million words | 2.4 GB | 98% | 90% | 68% |

We had guessed that a document has about as many pairs as stems. It has over three times as many, so phrases are the larger part of an index of **1.6 GB, or 25,000 blocks.** Every search scans all of it 16 times.
A rare phrase of common words fares worst, and worse in a large library than above, since a tenth of all the documents with its words pass.
The first pairs ignored the common words between two others, and gave 61% in the last column.

## From a number to a name

| Way | Why not |
| --- | --- |
| Fetch a table of names' hashes | 1.6 MB at each rebuild, which is more than a search may receive |
| Number documents by their slots | Documents move, slots are used again, and a reader's listing has none |
| A number in each row of the catalog | About 1 MB more on a first visit, and a change to the catalog's format |
| **Number the device's own listing, and check it against one block** | Chosen. It takes a sixteenth of each search, and a pass over the names |

These were calculated, and only the last was built. If 1,000 of 400,000 names have come or gone since the last update, about 0.4% of the buckets have two changes, and their documents wait for the next.

## Keeping it up to date

We first meant to rebuild the whole index every few minutes. But blocks have names in the catalog, so each rebuild sends every open reader their manifests. Hence the recent part.

Building the full index took 41 to 100 s on 8 cores, which includes making the documents up. On one thread it had taken 8 s for 10,000, and so would have kept new documents waiting for over 5 minutes.
With `up`, the 188 opinions could be searched 4 s after `put` ended, and one more document, put just after that switch, 54 s later.
**No indexer has been run against a real library of 400,000 opinions.** Its first reading of one would take hours if many are PDFs.

## The device's time

At 400,000 documents, with the longest lists and a phrase:

| | Choosing blocks | Its pause | Numbering and ranking | Its pause |
| --- | --- | --- | --- | --- |
| Rust | 0.3 ms | 3 ms | 57 to 92 ms | 170 ms |
| TypeScript, in Node ([raw](../../bench/results/text-ranking.jsonl)) | 1 to 5 ms | 10 ms, [now 50](../measurements/attacking-the-search.md) | 230 to 390 ms | 425 ms |

That comes on top of the fetch, so **at full size a search takes more than twice a retrieval's wait.** Typical words take less, but the pause does not. The page has no such pause:
it ranks in a worker, within the second in which it sends nothing. On a slow phone that second may not be enough. Numbering depends on no word, and could be done once for each index and listing.
