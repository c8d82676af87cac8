# How phrases are found in a smaller index

Four fifths of the index were Bloom filters of every run of two, three and four words. At ten million texts the index would be 180 GB, and a filter lets nearly every document through once 50,000 have its run.
A design on paper replaced them by lists of pairs, lists of frequent longer runs, and each text's words in its record, against which a second round would check the candidates. We attacked that, and built something else.
[How search works](../../docs/search-internals.md#how-the-text-is-searched) describes it.

All figures are from 193 opinions of the Supreme Court, cut into 763 texts of 15.8 KB with lognormal lengths. No larger real corpus was at hand.

## The options

Sizes are for phrases alone, in bytes a text, by a model with ideal coding and one reading of each text. *False* is the share of a phrase's matches that lack it, as a mean over 2,500 phrases of each length that were drawn from the texts.

| Way | Bytes | False, of 3, 4 and 6 words | Why not |
| --- | --- | --- | --- |
| Bloom filters, as they were | 12,500 | Low, until they are crowded | Their size. Two parts cannot be merged without the texts |
| Lists of pairs alone | 2,860 | 20%, 16%, 5% | Wrong |
| Those, and the texts in records | About 6,000, or 7,500 with frequent runs (the paper's figures for the rest) | None | Only 12 or 16 candidates are checked for a page, so totals are guesses and matches may lie pages deep. A small library needs a second round, and records must be dealt. The table of frequent runs needs a corpus that can be shipped |
| Lists of pairs with positions | 6,640 | None | Every occurrence of `of the` must be read to check a phrase that has it. A text's other readings have no positions |
| One sorted set of runs of four. The third word has 16 bits and the fourth 8 | 8,460 | 0.00%, 0.00%, 0.12% | Its size |
| The same with 12 and 6 | 7,090 | 0.07%, 0.06%, 0.12% | Too weak after `of the`, and wasteful after rare words |
| **The same with 8, 12 or 16, and 4 or 6, by how many of the first two are common** | 6,520 | 0.01%, 0.06%, 0.14% | Chosen |
| With a bit or two fewer | 5,860 | 0.09%, 0.10%, 0.18% | Less margin where the runs that make surer are too long to read |

The set is a suffix array cut at four words, with hashes for words. A frequent pair is spread over many blocks by what follows it, so `of the estate` costs one block however common `of the` is, and no table says what is frequent.
Rounds, their sizes and the passes are as they were.

**In a large library the runs that make surer are often too long to read.** With none of them the model gave 0.5%, 2.7% and 0.8% false. So a phrase of four words or more cannot do without the run of its last three, which brings those to 0.5%, 0.3% and 0.3%.

## What was built

The example `phrases` builds the whole index, with all readings and citations but no labels or details, and asks 500 phrases of each length with 24 blocks ([raw](../../bench/results/text-phrases.jsonl)).
Its *false* is judged by `find_phrase`, which goes by stems. The one phrase that it counts as missed in silence, with filters too, begins with the second half of a broken word.

| Texts | Blocks | Bytes a text, with filters | With runs |
| --- | --- | --- | --- |
| 45 | 8 KB | 17,660 | 12,560 |
| 199 | 8 KB | 16,010 | 10,580 |
| 763 | 8 KB | 15,560 | 9,890 |
| 763 | 64 KB, as usual | 15,790 | **9,610** |

An entry whose words are new to the library costs the same at any size, and one that repeats others' costs less, so the size falls as texts are added. A library of all courts has more varied words, and labels and details add about 300 bytes.
**So we expect about 9 KB at ten million, which is extrapolated over four powers of ten.** A search by hands would then multiply 180 GB, or 1.8 plain reads. Texts of random words would take more.

Small blocks cut lists and runs as a larger library would. Those of 500 bytes stand for about 100,000 texts, and those of 125 for 400,000. They are unfair to the runs, whose chunks then have up to 25 entries or 4, and are much headings.

| Phrases of 2, 3, 4 and 6 words | False, with filters | With runs | Cut short or left out, with filters | With runs |
| --- | --- | --- | --- | --- |
| Usual blocks | 0.74%, 0.01%, 0%, 0.13% | 0.04%, 0%, 0.14%, 0.13% | None | None |
| 500 bytes | 2.7%, 0.17%, 0%, 0.13% | 0.04%, 0.07%, 0.14%, 0.13% | 24%, 36%, 11%, 9% | 4%, 0%, 0%, 0% |
| 125 bytes | 13%, 1.9%, 0.28%, 0.20% | 0.04%, 0.07%, 0.23%, 0.13% | 45%, 59%, 53%, 96% | 24%, 4%, 36%, 97% |

## What it costs

- **A run that takes more blocks than are left gives only some of its documents as matches.** The others are near misses, and the answer is cut short. With blocks of 125 bytes that was 7% of the matches of two words. A crowded filter gave those, among many false ones.
  The part that is read follows the third word's hash, and not merit.
- **Errors come in bursts.** No key has a document's own salt, or it could not be renumbered. So where two words' hashes meet after the same pair, they do so in every document. The phrase's other runs are then all that tells them apart.
- **The directory grows** by 3 bytes a block: 3.5 MB at ten million (calculated), fetched once for each main part. From about 80,000 texts it leaves the header, and a first search has a round more. The pause for choosing counts these bytes at an eighth.
  **Directories are kept only in memory, so every run of the command pays that round:** 4 blocks at 400,000 texts, and about 56 at ten million. The next step is to keep them in the device's state.
- **The fullest block of runs takes 1.4 to 1.7 times as long to rank** as the fullest list (3.0 ms against 1.8 to 2.2, the least of several runs on a busy machine), and the pause before the records follows that. In a small library the last pause is up to 80 ms longer.
- **The set can be walked.** Whoever can open a shelf and has a dictionary can recover most of a text's wording, as the filters allowed more slowly. It is sealed and rebuilt with the lists, so a deleted text stays in it just as long as its words do.
- Batches of entries are merged on one thread. No build of over 763 real texts was timed.

The indexer's cache codes a text's keys in the same way, and takes 14.7 KB a text where it took 33.3. The raw figures of 26.9 KB are from before that.
An index of an earlier format is no longer read. That removed four kinds of fallback from the planner.

## What a review made within the project found

- **The run of a phrase's last three words was left out where it lay in over two blocks.** In a test 17 of 18 unmarked matches then lacked the phrase. It is now read like the phrase's other runs, and who is not seen in it is a near miss.
  A model of 588 texts, with each phrase's own opinion left out, gave 0.1% false for four words with all runs. It gave 1.6% of all matches without the lists, and without those runs that would be long at ten million.
- The pause for ranking had grown only in Rust. In JavaScript it now has 10 ms for each block too, which is three times the native figure above and was not measured in WebAssembly.
- **Small blocks do not stand for a large library's collisions of pairs.** At ten million, each of the 2²⁵ hashes of a class has some 200 entries of other pairs on average (calculated). Those count as matches of a phrase of two words
  if both words' lists are cut short. Five more bits would cost little there, and are the next change of the format.

## Wrong guesses

We expected the shuffle of dealt blocks to be good enough at any size. With the smaller index a test found neighbours left together among 150 blocks, so it is now a Feistel network.
