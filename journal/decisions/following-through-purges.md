# How new documents are found through restarts and purges

At ten million texts a main part takes about 5 hours (extrapolated from 80,000). A restarted indexer made one before it published anything. So did one that a purge had overtaken,
while the purging command made a second on the admin's device. New documents were not found meanwhile. The aims were 10 s for a new document, 15 minutes for a purge,
and an indexer with 4 GB of memory and twice the index on disk. **Only the first is built, and after a restart it is missed at ten million.** [The last section](#what-is-left) has the rest.

## Going on after a restart

A recent part needs, for each changed name, its number in the earlier parts, and for each citation the cases under it. The design on paper took those from the library.

| Way | Why not |
| --- | --- |
| The parts' directories | They have no names, no numbers and no cases |
| The records | A small library has none, and they lack serials, lengths and what a text says of its own volume |
| Store those tables as further blocks | They are 810 bytes for each case with details, so 8 GB to download before the first update. They would need sealing by collection, and searches would scan them |
| Changes from the log | Only admins may read it, and a purge cuts the manifests short |
| **Keep the tables in the state folder, and compare them with the listing in one pass** | Chosen. An indexer that loses its disk starts as before |

Each document's entry has a hash of its serial and details. A hash of what the index reads of them was there already, but would have missed a correction of the tenant's own fields.
The map of changed names lost its cap. Past it, only a new main part had helped, and then one more if the import had gone on meanwhile. Now a middle part catches up.
An indexer also takes up another's main part if nothing has changed since, because the same documents get the same numbers.

## During a purge

An overtaken follower keeps its parts, and makes the new main part beside its updates. So does a small library's, unless its index is under 256 blocks. The command begins the work too, since it
cannot know of a follower, and gives up once it sees the follower's part listed. It takes the work back after three minutes without a switch.

- **A second purge does not restart the part that the first waits for.** Otherwise purges that came more often than a main part takes would never end. Each waits for two at most.
- What is owed is noted with each switch. A restarted indexer that cannot tell whose the last switch was makes a main part, in case it was a purge's.
- A finished part stays until a switch has succeeded. One lost race used to throw it away.
- A build that nobody waits for stops at its next text or block, and each build has its own threads.

A review made within the project found that **two followers with one main part took each other's switches for a purge's.** Each dropped the other's job and began its own, so a main part that takes longer than an update never ended, and neither did a purge.
Now one that finds another's part or job in the index forgets its own parts. A switch of unknown outcome is still taken for a purge's, which costs a main part that nobody needed.

## Figures

`bench/following` ran each program once, both at the same time, on 4 cores of a machine whose load was 85 to 250 ([raw](../../bench/results/following.csv)). So waits are far too long, and processor times up to twice.
The texts are 150 sentences each, drawn from a few thousand. At rest a new document was found in 3 s.

| | 5,000 texts, before | After | 20,000 texts, before | After | 250,000 names, before | After |
| --- | --- | --- | --- | --- | --- | --- |
| Found after a kill, s | 7 | 2 | 45 | 2.5 | 130 | 3.7 |
| The indexer's processor time until then, s | 4 | under 0.5 | 29 | 0.06 | 46 | 1.6 |
| Slowest to be found during a purge, s | 10 | 3 | 48 | 8 | 273 | **149** |
| The purge, s | 34 | 25 | 111 | 89 | 332 | **479** |

The runs at 5,000 were one after the other, and are not in the raw file. During the last column's purge other tests took the same cores, and the librarian refused writes for a while.
By its processor time, the indexer then made the main part twice. Run again with those cores less busy, the slowest document took 4.5 s and the purge 67 s. The earlier program was not run again.
In one trial by hand the follower was killed once it had listed its part, and the command then did the work itself.

A profile of a restart with 100,000 names gave about 1.3 µs a name for opening the catalog, and 1.7 for checking and comparing the tables. **So at ten million a restart takes about 30 s (extrapolated), and not 10.**
The comparison could be shared among threads. The catalog alone would still take over 10 s.

## What is left

[Sweeps](sweeps.md) were built later, in another way than this section expects.

**A purge still takes one whole main part,** and the indexer still has a cache of every text. Its memory and disk are as they were, but that the tables now outlast the process. We attacked the design for sweeps, and built none of it.

| Finding | What follows |
| --- | --- |
| The library's lists are cut and their scores coarsened, so a merge of them loses more at every sweep | Sweep from files on the indexer's disk that have every stem with its count. Then the mean length need not be frozen either |
| Cited by is resolved from what each text calls a case, and a new case changes the answer for old texts | Keep each text's mentions, and resolve them at every sweep |
| Numbers are ranks by court and year, so one new document shifts all after it. A swept slice and an unswept one cannot agree, as the paper has it, unless numbers have gaps, and the filters' ranges and the records' pages count on there being none | Switch a whole part at once, with a table from old numbers to new ones. Slices can still be the unit of work |
| An index has 8 generations, and every reader is sent the header at every switch | 256 slices that are switched singly need another header, and another rule for searches under way |
| The old files, the new ones and the sealed blocks are three times the index | Store blocks as they are sealed, and delete each old slice once it is merged |
| Rewriting only the blocks that have a document's words would take seconds | It would show which those are, and so confirm a guessed sentence. Rewriting a random eighth of the others too would not hide 30 runs |
| All of the index is stored again, at 70 to 109 MB/s | 15 minutes need an index of under 63 to 98 GB, and no time for anything else |

We timed the core of a sweep on the sorted sets of runs that can replace the filters (tag `archive/sweep-timing`): one thread, in memory, once, on a busy machine. The 538 texts are real, and the larger sets repeat them, which flatters both rows.

| Processor time for a text, µs | 538 texts | 4,304 | 17,216 |
| --- | --- | --- | --- |
| Sorting cached texts' runs in two batches, and merging those | 1,230 | 810 | 670 |
| Merging with a hundredth more, dropping a hundredth, and renumbering | 540 | 240 | 210 |

**So a sweep gains only two or three times there.** At ten million the runs alone take 35 to 90 processor-minutes (extrapolated), and 15 minutes need all threads at work from start to end.

In order, that is: keep a part's sorted stems, runs and mentions beside its tables. Build every part from those and the new texts, in ranges of keys on all threads. Delete the cache. Then let a killed build resume.
Until then a kill, or one write that the librarian refuses, begins the main part again.
