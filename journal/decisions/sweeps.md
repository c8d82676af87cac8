# How a purge takes a document out of a large index

A purge waited for a main part that was built from every text: about 5 hours at ten million (extrapolated from 80,000). The aims were 15 minutes, 4 GB of memory, and twice the index on disk.
[An earlier attempt](following-through-purges.md#what-is-left) stopped because one sweep was to do two jobs: take documents out, and merge new ones in. All its obstacles but the cost of storing came from the merging.
**We built only the taking out. The 15 minutes are not shown, and the aim for the disk is missed.** [How search works](../../docs/search-internals.md#how-the-text-is-searched) describes it.

## The options

| Way | At ten million (calculated) | Why not |
| --- | --- | --- |
| Rewrite the blocks that have the document | About 3,500 of 1.4 million blocks | Servers see which. With a reader's key, each run of a guessed sentence is then 8 bits of evidence |
| Rewrite its shelf | All of everybody's | No gain, unless it is a collection's. And servers would see whose it was |
| Cut the main part by documents | An Nth of the index | Each word of a search takes N blocks |
| Merge the part's sorted stems, runs and mentions with the new texts | It looks up and sorts every document again, which took 46 s for 250,000 names, or half an hour | Too slow for a purge. It is still the way to be rid of the cache |
| Stream the old pages into new ones, as a build does | No trace in where pages end | Dealt blocks are shuffled by their count, so both indexes must lie on disk, and storing cannot begin before the end |
| Strike entries out, and keep the numbers | Only 2,600 chunks are encoded again | The gap shows the document's court and year. Readers would need a list of gaps |
| **Strike out and renumber, block by block** | Every block is read, encoded and stored once, in any order | Chosen. Nothing changes for readers |

Blocks come from the library and not from a copy, which would be one more index on disk and one more thing to lose. A killed sweep begins again.

## What striking out would have left behind

| Trace | What we did |
| --- | --- |
| A list's parameter and least score, and where a chunk ends, fit the documents that it had | Each page is encoded as if new. Only if that overfills it are the old ones kept |
| A fence or a step is the start of a hash that only the struck document had | Both are made from what the pages have left |
| The lists of what cites it lie under the hash of its name, and the directory has its court, and in a collection its title | They go. If the name still has a document, that is a stranger to the main part until it is rebuilt, and Cited by says that it is cut short |
| **A long list's first page counts the documents of its later ones.** A count that is one too high would tell nearly all of a document's common words | A page cannot know better, so every such count is rounded down to a 32nd or 64th of the list. For a list of 50,000, one word in 1,024 is still told |
| The indexer's tables, its cache and its note of changed names | All are cleared |
| A page ends where it did, the mean length had the document, and it may have voted for an inferred citation | **Left.** By a rough estimate a few pages in 1.4 million show that they lost an entry. The main part is rebuilt half an hour later, as after any deletion |

In a test, a swept part whose shelves share one block equals a new one byte for byte.

## Figures

`bench/following --prose` ran the release program once at each size, with and without `--no-sweeps` ([raw](../../bench/results/sweeps.csv)). Ten servers, the librarian, the indexer and the command shared 4 cores of a machine whose load was over 230.
Each text is 150 passages of 144 opinions, or 16 KB. They repeat, so the index has 6.5 KB a text where real ones give 9.6.

| Texts | Blocks | The indexer's processor time: built, s | Swept | Its memory: built, MB | Swept | The whole purge: built, s | Swept |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 4,000 | 423 | 4.8 | 2.0 | 344 | 105 | 21 | 18 |
| 12,000 | 1,190 | 15.9 | 5.1 | 460 | 218 | 30 | 21 |
| 36,000 | 3,527 | 52.4 | 11.6 | 565 | 441 | 321 | 31 |

The last build shared its cores with tests at a load of 600, so its 321 s say nothing. A purge includes 10 s in which servers keep old pieces. During a sweep a new document was found within 4 s. These texts have no details, so the builds had no cases to look up.

After those runs the bits were read and written a word at a time, and a node with one entry got a path of its own. Sweeping 538 real texts on one thread took 452 µs a text before, 327 with the first change, and 302 with both (medians of three, in turn). The bytes are the same.

**At ten million, by extrapolation over 280 times the size:**

| | | From |
| --- | --- | --- |
| The indexer's processor time | 50 to 75 minutes, on all its cores at once | 302 µs a text, or the runs' 3.1 ms a block |
| Storing 96 GB | 15 to 23 minutes, meanwhile | The 70 to 109 MB/s at which a library has taken writes. On the 4 shared cores it was 16 MB/s, or 100 minutes |
| Memory | About 3 GB | The catalog's 2.6, and two or three batches of 150 MB |
| Disk | 205 GB, or 2.1 times the index | The cache's 20.5 KB a text. A sweep adds only a copy of the tables, but a rebuild adds about twice the index |

So with 8 cores a purge is bound by how fast the library takes writes. Fifteen minutes need 107 MB/s, and no time for erasing.

## What is left

- The main part is still built from the cache: after 30,000 changes, and half an hour after a deletion or a sweep. A purge stops that build, so purges that come more often than it takes leave the traces in place. After 60,000 changes one purge waits for a build.
- Without a following indexer, `purge` reads every document, as before.
- While a part is swept the servers hold both, as they do while one is built.

## Wrong guesses

We first took a chunk with one entry less to be shorter. Its interpolative code has other midpoints, so nothing guarantees that. So pages of runs now leave a 1,024th free, and a sweep that still overfills one gives way to a build.

## A review

A review made within the project purged three times from 2,500 texts, once a collection's only document with a kill of the indexer meanwhile. Each was swept, and no search found the words afterwards. For two of them the indexer's files were searched for the name and the title, in vain.
One cost showed: a case whose text had been corrected since the main part loses its list of citers to a purge of any other. Until the rebuild, Cited by has those that gave only its parties as near misses, and says that it is cut short.
