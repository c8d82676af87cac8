# Showing a result only with its own details

In [a large library](search-without-a-listing.md) a result's title and citation come from the index, which is seconds behind, or hours while no indexer runs.
The page doubted them only if the length differed ([row 12](../measurements/breaking-collections-and-look-ups.md#what-broke)), and it took any `NAME.txt` for the text of `NAME`.

| Way | What it catches | |
| --- | --- | --- |
| Compare the slot | Nothing for sure: a correction keeps the slot, and a neighbour's write can change it | No |
| Put the details into the seat | Everything | Every correction would seal the document again, and a document that fills its slot would no longer fit. Not built |
| Note in the directory each move of a name to its own slot | Corrections, with no new field | A reseal or a correction that changes nothing can look the same, and would blank details until the next index. Not built |
| **A flag in a move, and the snapshot of the last one in the directory** | Any change of details before the search | Chosen. A byte a move, and 12 for a name that was ever corrected. Servers see the flag |
| **Half a SHA-256 in the record, and one of the PDF's text** | Any other bytes, also after the search | Chosen too. 18 bytes a record |

The costs were calculated. Neither choice changes what a reader sends, since every search already ended with a look-up of its twelve names.
What is left is a correction between the search and the opening. Devices hear of moves since a hint, so those could carry the flag too.

A text whose hash is not the record's is shown without details, under a caution. We do not say that the PDF has no text: a review made within the project pointed out that
the long retrieval which then follows would single out a document that had just been replaced.

## Found on the way

- The comparison of two listings ignored serials. So a following indexer never noticed a replacement of the same length with the same details, and kept the old words. That was so in small libraries too.
- An update that ran out of time published documents without their words, and a search said that none was unsearched. In a run that grew to 650,000 documents, 52 of 256 searches missed a document older than their index. That this was the cause was read from the code. Each shelf now counts them.
- A search of two collections merged their listings by name, and so lost one of two namesakes. It keeps both.

## Making the index anew beside a follower

A follower switches every 3 s, and each switch voids whatever another has begun. `purge` did try to overtake it, by switching to the index in use.
But it took that index from a catalog that needed seconds to fetch, and counted a lost switch as a success. So the follower never gave up its parts.

Now the switch is repeated with a fresh header until it succeeds. Both then make a whole index, and either may win: the work is done once every listed generation was made from that snapshot or a later one.
The cost is two builds at once, during which new documents are not found. `reseal` still makes every collection's shelves anew, however small its own is.

**A restarted indexer still makes everything anew,** unless nothing has changed. To go on, it needs each part's table of names, numbers and cases. The stored index does not have all of that, and
keeping the tables in the cache would leave every collection's titles unsealed on a disk that a purge cannot reach while the indexer is stopped. They belong in the library, sealed, as further blocks of each part.
