# Checking a library that grows

A review made within the project, apart from the code. It brought [the list of promises](../../testing/audit/promises/list.md) up to date, taught [the recorder](../../testing/audit/README.md#the-list-of-promises-and-its-recorder)
collections, hints, searches, `import`, `sync` and workers, built the growth run, ran the audit's older scenarios, and read the tests that have changed since `77b92d40`.
Every run is listed. All had slots of 16 KiB, and all nodes and clients of a run shared 4 to 6 cores of a busy machine.

## After the last fixes, at `8edf7019`

These had the release programs and fresh seeds, and each ran once. The long run and one other at a time shared 4 cores with each other and with other work, so the cores were starved.

| Run | Seed | Reads | Writes | Faults | Outcome |
| --- | --- | --- | --- | --- | --- |
| `--grow-to 100000 --load 0.1`, large from 33,333 | 907453 | 4,345 | 1,023 | 37 | **Broken:** findings 3 to 5 |
| `--long --seconds 1800 --load 0.25` | 320521 | 19,355 | 4,077 | 1,385 | **Broken:** 119 reads and 26 writes of the Node reader failed (finding 3). So did one read and 5 writes of the Rust readers, which were not traced |
| `--search --seconds 150 --load 0.3` | 909955 | 1,530 | 336 | 135 | **Broken:** finding 3. One read and one write failed |
| `--large-from 0 --browser --seconds 150 --load 0.3` | 602520 | 1,706 | 287 | 40 | **Broken:** finding 3. 33 reads and one write failed. The page kept every promise |
| `--librarians 3 --seconds 130 --load 0.3` | 26032 | 2,229 | 561 | 94 | Every promise was kept |
| `--workers 12 --seconds 130 --load 0.3` | 802869 | 2,032 | 480 | 269 | Every promise was kept |

**In no run was an answer wrong or stale, or an acknowledged write lost.** The last two, which kept every promise, ran as the long run ended and after it.
To tell starving from a regression, the growth run and the large one were then each made once more, with the same seeds and 4 cores to themselves. Both kept every promise, in 4,097 reads, 1,148 writes and 322 faults.
That points to starving. Nothing was fixed, so the failures stand.
Of the scenarios there was time only for `commands` (kept), `fork_longer` (kept), `acknowledgments` (kept), `wire_of_several` (kept). The next was stopped without a verdict.

The long run passed its bound on creeping, which lets the last quarter exceed the second by a quarter and 1 MB. **It does not show that memory levels off:** a server passed by 0.7 MB, and it and the librarian were still rising.

| Median in each quarter, MB | 1 | 2 | 3 | 4 |
| --- | --- | --- | --- | --- |
| A server's memory | 39.1 | 43.2 | 45.8 | 54.3 |
| A librarian's | 76.3 | 88.4 | 95.5 | 104.6 |
| A relay's | 44.4 | 47.8 | 50.3 | 50.6 |
| A server's disk, without the archive | 0.50 | 0.91 | 1.04 | 0.85 |

In the growth run nothing was wrong, stale or lost, and the export was whole. Findings 1 and 2 below are mended: `reseal` succeeded, all 61 searches that missed their document said that they were incomplete, and 60 of 60 missed documents were found later.
These are open. But for one throttled write, none showed in the two earlier growth runs, which had half as many cores again. Whether starving alone explains that, or a change between the commits, was not tried. None has a test of its own.

3. **The Node reader stalled on starved cores.** 34 of its reads failed, most as "no answer came in time", 25 operations took over 30 s, 8 had not ended after 40 s, and 8 writes failed. It began with every server up. The Rust readers on the same cores completed.
   Scenarios at `7818ce40` showed the same: there its threads ran for about 10 s and waited 120 to 140 s for a processor. A guess is that its fixed pauses, which double when work overruns, add to the wait.
4. **Reads and writes were refused for about 3 s as the 6 moved.** Six servers had been paused for three minutes of imports. They were resumed, and 6 others were cut off at once. 5 reads and 6 writes were told that only 31 to 33 servers were available.
5. **Other writes were refused during imports.** Two puts, a `sync` and an `import` ended with "the librarians did not agree in time which of them commits". An `import` and a `sync`, which share a credential, had records refused for its rate. Repeating each command completed it.

## Before the last fixes, at `7818ce40`

| Run | Seed | Reads | Writes | Faults | Outcome |
| --- | --- | --- | --- | --- | --- |
| Growth, 2,000 to 50,000 documents, large from 16,666 | 226635 | 1,881 | 600 | 37 | **Broken:** findings 1 and 2 |
| Growth, 26,000 to 650,000, large from 600,000 | 621995 | 9,990 | 2,379 | 37 | **Broken:** findings 1 and 2 |
| Small, with searches; removals, killed imports and workers | 671975 | 1,746 | 464 | 118 | Every promise was kept |
| Large, three librarians, workers, the page | 855995 | 2,254 | 572 | 169 | Only the recorder's own mistake with the page |

No retrieval was wrong, stale or refused within the promises, and no acknowledged write was lost. The checker noticed all 32 falsifications of the third record.

1. **`reseal` failed beside a following indexer.** It sealed the collection's 9 documents, then built the whole index, lost the switch to the follower, and began again. It exited with 4 after 50 s among 30,000 documents, and after 10 minutes among 390,000.
2. **A search found nothing, and did not say that it was incomplete.** The indexer leaves what it cannot read by its deadline to a later update, but `indexed` names the whole snapshot, and in a large library `unsearched` was always 0. That befell 1 of 31 searches that had to find their document.
   In the larger run 52 of 256 missed theirs, 51 of them while the library was still small. The recorder did not yet keep `unsearched`, so whether those admitted it is not known.

### The recorder's own mistakes

- Two earlier growth runs were stopped without a verdict. The recorder had given workers a setting that they do not have.
- It took a collection's folder in an export, `1-A`, for the collection's name, and so faulted the first run's export.
- It asked the page for `A:name` as if that were one of everybody's names, and called the 7 answers "not found" stale.
- `import` shared its credential with the other writers, and used up its rate, so one write of the larger run was throttled. It now has its own.
- The check of searches first allowed no miss of a document that `indexed` covers. It now allows one if the answer counts some documents as unsearched, and in return searches for up to 60 missed documents again at the end, when nothing excuses a miss.

## The older scenarios

All 52 that need no graphics driver ran at `7818ce40`. 40 kept every promise at their first run. These did not:

| Scenario | Its runs, in order |
| --- | --- |
| `restore_and_purge` | Three failed on the scenario's own decoding, and the fourth kept every promise |
| `liars`, `lying_front`, `greedy_reader` | Outdated, which failed `lying_front` twice and the others once, and kept once mended. When `liars` crashed, it also faulted 4 reads of one name that found nothing; a delete was probably under way and never recorded |
| `troubled_relay`, `stolen_root`, `wrong_clocks` | **Broken** by finding 3, and kept with less else running |
| `one_round_trip` | **Broken twice.** The starved Node reader never took one round trip, and then had one write refused |
| `full_relay` | **Broken twice.** First by finding 3. Both times two of three relays never said that they were full, so it did not stage its fault |
| `erased_keys` | It did not find a key in memory, probably since that had already been changed, and was then kept |
| `coalition_bytes` | **No verdict:** it ran out of time, with nothing broken so far. Those of the Node reader were kept |
| `coalition_patterns` | **No verdict:** first the page was not wholly built. Then it ran out of time after all 1,008 visits, which showed no difference by target |

Four needed mending. None was of something that no longer exists, so none was deleted.

| Scenario | What had outdated it | Now |
| --- | --- | --- |
| `restore_and_purge` | It looked for a marker in the decoded disks, which are sealed now. Its deletes also sent a parameter that the API has since learnt to refuse | It opens records, archived versions and long documents with an admin's keys, by the protocol's description. It keeps the keys of long documents from before their purge. It also requires that no marker shows without the keys |
| `lying_front` | A reader whose relay replays a pin now turns to the librarian, and succeeds | The librarian is out of that reader's reach meanwhile, so it must still fail |
| `liars` | The function that it disables in a running server is inlined | It disables the one that that calls |
| `greedy_reader` | Its reader no longer asked more than its allowance (976 of 1,484), so the limit was not put to the test | It has three times the threads |

**The two Python checkers are still two.** The older one judges without the library's log, which its forks, rollbacks and runs on separate machines cannot give it, and the newer one rests on the log.
Making them one means rewriting the verdicts of about 50 scenarios and running them all again, and the cores went to running them as they are.

## Tests that changed

These were read, and not run. None was loosened.

- The Node test of a revoked librarian's receipt had passed on whichever of two replies came first. It now forces the order, and requires both outcomes in turn.
- The test of sealing 7 MiB afresh has moved. It gains a real change of keys and an undoing. It now uses everybody's collection and an export, and no longer a collection and `get --long`.
- Two tests of `few_whole` withhold the servers' new help with rebuilding, which keeps their meaning.
- The simulation skips verifying a signature that its own thread made over the same bytes with the same key, and likewise opening a query. Anything forged or altered still takes the real path.
- Where a collection and everybody both have a name, a search must now list both. The simulation now checks the files of keys on the disks.
- Two expected failures became ordinary tests, with their bounds unchanged.
