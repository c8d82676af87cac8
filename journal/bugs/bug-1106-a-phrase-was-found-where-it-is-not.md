# Bug 1106: a phrase was found, unmarked, in documents that lack it

**Fixed.** A review of the reading room, made within the project, found it. Among 180 opinions `"with prejudice"` matched 37, of which 2 have it, and `§1983` matched the year.

The index had only pairs of uncommon stems, so common words at a phrase's ends could be anywhere, and so could its pairs. Its filters erred for 1% of the documents, and in a big library for 10%.

It now has every run of two to four words, at 16 bits each with 11 set. The runs are of words and not of stems, since `"for cause"` otherwise matches `for causing`. A section's number has a list of its own.

## Measured

Runs of up to so many words gave these matches for 150 random phrases of each length, by a plain scan of the 180 opinions:

| Words in the phrase | Runs of 2 | 3 | **4** | Have the phrase |
| --- | --- | --- | --- | --- |
| 3 | 2,584 | 2,167 | 2,167 | 2,167 |
| 4 | 1,929 | 1,543 | 1,522 | 1,522 |
| 6 | 1,942 | 1,829 | 1,794 | 1,792 |

So runs of three miss the aim of 1%. The example `ranked` then answered 1,050 random phrases of 2 to 12 words, with PDFs read by `pdftotext`.
Of 23,937 matches the scan denied 87, or 0.4%, and no document with the phrase in plain words on one line was missed. That scan does not read across pages' ends as the index does.
With the texts reduced to bare words, and other phrases, it denied 10 of 15,824, and none was missed.
A single answer can still be wrong: in that run `"with prejudice"` matched its 2 documents, and a third by a filter's error.

## What it costs

Those opinions have 1.5 million words and 3.9 million runs. Their index is 130 blocks, or 8.5 MB, of which 119 blocks are filters.
By calculation 400,000 opinions take about 20 GB in place of 1.6, and every search scans all of it. A library also gets a recent part sooner, from some 350 opinions, which halves a search's room for words.
Fewer bits for the longer runs would save about a quarter, but take more of a search's blocks. That was not built.

All documents with one run share a page, so tens of thousands of them crowd it. A reader sees that from its bits, and calls the answer cut short.

## The index before

An index of format 7 is still read, with its own pairs and their errors. A phrase that those do not span gives only near misses. An indexer makes it anew at once, and its cache too.

The tests are in `crates/text/tests/searching.rs`, from `a_match_has_all_of_a_phrase_…` on.
