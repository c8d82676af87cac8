# A text as a graph of readings, near misses, and serials

## Readings

**The problem.** The index found a phrase across broken words, marks and page ends by making up to fifteen whole copies of a text, each with some guesses taken the other way. Guesses that no copy combined were missed, and each new
kind of interruption multiplied the copies ([bug 400](../bugs/bug-400-a-quoted-phrase-was-missed.md)). Find in the viewer had none of this, so it denied phrases that the index had just found.

| Option | Outcome |
| --- | --- |
| Delete the guesses, and list all that have the words as near misses | Not built. It is the least code, but a phrase that merely crosses a page would sink among hundreds that do not have it |
| More copies, for star pages and tags | Not built. Find would need all the copies for each keystroke |
| **One graph: several readings at a place, and several places after a word** | Chosen. The index takes the pairs of every path, and `find_phrase` walks it. Every test of a phrase now checks that both agree |

Star pages, tags, `[2]`, initials and the codes' names are then a line or two each. Indexing 194 real documents took 5.2 processor-seconds where it took 8.6, with a new reader of PDFs in the same run, so not all of that is the graph's.
A megabyte of opinions takes 0.29 s to index, and 55 ms to find a phrase in.

**Near misses** are the net under it. `counsel 2 at trial` cannot be told from `denied 2 motions` unless the page has a note 2, so a document with all the words is listed after the matches and marked.
The command prints them only with `--near`, since scripts take its lines for matches.

**What failed.** A word broken over a great many lines was walked from each piece, which is quadratic; that was found by reading. A megabyte of six-line pages took 35 s, since citations were sought across each of a page's
possible ends. Those are now bounded by the number of words, and it takes 3.6 s.

## Serials

**The problem.** Lists named documents by their rank among the hashes of all names, which a device worked out from its own listing. Deletions shifted the ranks, and two blocks of checksums could undo only some
([bug 522](../bugs/bug-522-an-import-hid-indexed-documents.md), [bug 600](../bugs/bug-600-a-search-names-the-wrong-document.md)).

| Option | Outcome |
| --- | --- |
| A table from numbers to names in the index | Over a megabyte for each search at 400,000 documents |
| A serial in each manifest's entry, given by the librarian | Exact for every replacement, but a stolen librarian could repeat one, and every commit's format changes |
| **Serials that each holder of a listing derives from the manifests** | Chosen. No message changes, and none can be given twice |

A listing cannot tell new bytes from a move, but for their length. So a replacement of the same length keeps its serial and is found by its old words until the next update, as every replacement was before. One of another length
is not found until then, and is counted in `unsearched`. Serials have 64 bits, since imports of 1,000 a second would use up 32 in seven weeks. Nothing is sized by one.

The listing stores each as a step from the one before, in planes. For 400,000 documents that compresses to under 1 KB if they came in the order of their names, and to 990 KB in a random order.
A search has 16 blocks for words where it had 14, and `roll.rs` (226 lines) is gone.

After a declared loss, serials that were given in the lost commits are given again. The index is rolled back with them, so only one that was being built across the loss could name a wrong document, until the next update.

## Scans and garbled fonts

A page was a scan if it was a picture with under 30 words, and New York's filing stamp has more. Words in the top and bottom tenth no longer count, and a picture that fills the page with no unseen text needs 100.
A font that maps to the wrong letters is told by two signs together: no common word, and too few of `eainorst`. The first alone would take a list of names, or Spanish, for nonsense. In 50 real PDFs neither rule marked a new one.
