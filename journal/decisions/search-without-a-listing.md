# Searching without a listing, in a sealed index

[The index of the text](text-index.md) had three limits. Servers could read it. A device needed the whole listing to turn a serial into a name, which is 48 MB at 2 million documents.
And the indexer held every list in memory. Figures are from the optimised dev profile, on four cores of a machine whose load was about 100. So sizes and agreement are exact, and times are too long.

## Collections

| Way | Why not |
| --- | --- |
| A header for each collection, fetched when it is chosen | The fetch names the collection, unless every search takes a further round |
| One space of keyed terms, each list sealed by itself | A seal is 32 bytes, and most lists are under 20. The filters of pairs would need a keyed hash for each of billions of entries |
| Blocks of its own for each | 4,096 collections take 800 MB before they hold anything, and every search scans that |
| **A sealed shelf for each, small ones sharing blocks, and one directory that everybody gets** | Chosen. About 60 bytes a collection |

These were calculated. The directory goes into blocks when it outgrows the header. That removed the rule by which the indexer [left texts out](../bugs/bug-311-an-index-outgrew-its-header.md).
The cost is that a chosen collection shares the search's blocks with everybody's, and so leaves room for fewer words.

## Two rounds

A search fetches 24 blocks of lists, and then 12 of records. It ends with one look-up of the 12 names. We first meant to put each document's location into its record, but that would be days old.
The look-up gives a fresh one, and also drops a document whose deletion the indexer has not seen.

- **Filters** must apply before the best 12 are chosen. A list for each year or court would be cut short, so documents are numbered by court and year, and a filter is some ranges.
- **Names** are found by labels, and then judged by the same matcher as in a small library, so the marks mean the same. Pairs of title words have lists, since `United States` and `Smith` are both cut short, and their pair is not.
- **The pause before the second round is on the wire.** A review made within the project pointed out that doubling a pause until it fits would tell common words from rare ones on a phone. So a device first times the ranking of a made-up full block.
  Reading the code again, we found that a block could hold eight times as many documents as that one, since equal scores of neighbours take a bit each. A list now has at most one for each byte of its room.
- **The index is switched every 3 s,** so a search would often have to begin again. A switch keeps the index before it listed.

By `bench/large-search`, at 2 million generated documents that have names and details but no text ([raw](../../bench/results/large-search-2m.csv)):

| | Sent | Received | The whole command at 100/20 Mbit/s and 30 ms |
| --- | --- | --- | --- |
| A new device, with its catalog | 0.62 MB | 3.01 MB | 2.4 s |
| Parties, a citation, Cited by, words | 0.61 to 0.62 MB | 2.90 to 2.91 MB | 2.0 to 2.5 s |

A new title was found 1.2 to 3.8 s after its upload. **The target of 1 s was missed.** At a load of about 55 the same took 1.5 to 1.8 s, and at 150 on two cores 2.3 to 2.7 s.
Without the slow line it took 0.86 s, for which all the nodes together used 1.85 s of those same four cores. No quiet machine was to be had.
By calculation the line alone takes 0.57 s: 0.25 to send, 0.23 to receive, and three round trips. So with servers that have their own processors 1 s may be within reach, but that has not been shown.
No search has been run at ten million. With [fingerprints in the records](details-of-that-version.md) left empty, as they are for generated documents, 2 million take 8,989 blocks.

The first planted leak added 100 ms to the pause before the second round. On the busy machine the wiretap missed that twice in three runs, probably because the pause's own length then varies by more.
The leak now takes the pause's place, as the real mistake would, and was told apart in 47 rounds of 48. Timing the longest gap before a query did not catch it, and was dropped.

## The ranking at ten million: a miss

The target was 8 of plain BM25's first ten. The example `layouts` indexed 193 real opinions among 400,000 made-up texts with their words, in blocks a 25th of the usual size, which cuts the lists as ten million would.
The 40 questions are those of `bench/text-questions.txt` ([raw](../../bench/results/text-cut-lists.jsonl), and [before the change of scores](../../bench/results/text-cut-lists-before.jsonl)).

| The made-up texts' words are drawn | 16 blocks | 24 | **24, scores from each list's least** | 32 | 48 | Score kept at 24 |
| --- | --- | --- | --- | --- | --- | --- |
| from one opinion | | | **5.2** | 5.6 | 6.1 | 97% |
| half from one, half from all | 4.1 | 4.3 | **5.4** | 5.9 | 6.2 | 97% |
| from all | 2.8 | 3.1 | **3.3** | 3.9 | 4.3 | 91% |
| as near copies of two | 2.2 | 2.3 | | | | 96%, before the change |

*Score kept* is the exact score of our ten, as a part of the best ten's. The questions' words are common: `plea` is in 8% of the first kind of text, and in 39% of the third, which is far more than in real opinions.
24 blocks are 1.3 bits for each of ten million documents, and the whole list of a word in a tenth of them takes 0.8. So no coding reads five such lists to their ends.

- A long list now goes on in further blocks, best scores first, and a search spends its spare blocks on those. What that gains by itself was not measured at this size.
- The scores in one such block lie close together, so they are stored from the block's least, in fewer bits and more finely. That is the table's middle column. The same run cut a list's blocks from 24 to 12.
- In a model that draws only the questions' words, giving rarer words more of the blocks gained at most 0.2, and guessing higher for unlisted documents between −0.4 and 0.6. Neither was built.
- We guessed that the best ten of a real ten million would be easier, being more extreme. The same model at that size gave the same figures within 0.4.
- That model needed 96 blocks, or 6 MB, to reach 8 for the second kind.

The next thing to try is to number documents by topic, so that the best lie together, and to fetch whole pieces of the lists for those ranges in a further round.
Texts made from 193 opinions would flatter it, so it needs a large real corpus. Citations, names and words in under about 2% of the documents are not affected.

## The indexer

Documents, cases, votes and lists go through sorted runs on disk (`grenad`). Pairs would be 20 billion entries. Passing over all texts once for each range of pages is quadratic, so instead each page is a row of small filters,
one for each run of documents. Cited cases are looked up in a sorted file, for 4,096 documents at a time.

| Documents, without text | Peak memory | Scratch files | First index |
| --- | --- | --- | --- |
| 2 million | 0.92 GB | | 8,922 blocks, 4 minutes |
| 10 million | 2.6 GB | 14 GB | stopped after 14 minutes, before it was stored |

**So the building is bounded, but the indexer is not:** it follows the whole catalog in memory, at about 200 bytes a document, to learn what has changed and where it lies.

A main part takes far longer than 10 s, so larger parts are built beside the updates. A switch used to close every generation begun before it. Now one that it lists with no blocks stays open.
With two parts under way, one could rewrite a file of the cache while the other read it, as a test showed. Files are now renamed into place.
