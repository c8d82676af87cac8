# Checking sealing and look-ups

A review made within the project, apart from the code, after documents, names and the log were sealed, and manifests and long documents changed.
It ran [the recorder](../../testing/audit/README.md#the-list-of-promises-and-its-recorder), and read the tests that have changed since `70c9d81f`.

## The recorder

The program was a development build of `e321c8a0`, with the Node package's test build of the same tree, on 12 cores of a busy machine. There were two relays and two librarians.
No format had outdated the recorder. For a large library, `--large-from 0` was added to the `up` in `nodes.py`. The last two runs went side by side, each with the episodes that the first of its shape had not met.

| Library | Seed | Seconds | Reads | Writes | Faults | Outcome |
| --- | --- | --- | --- | --- | --- | --- |
| Small | 529687 | 120 | 4,186 | 777 | 159 | Every promise was kept |
| Large | 822099 | 120 | 3,811 | 627 | 187 | Every promise was kept |
| Small | 710144 | 230 | 7,170 | 1,731 | 308 | **Broken:** finding 3 |
| Large | 184020 | 230 | 5,558 | 1,497 | 406 | **Broken:** findings 1 and 2 |

No answer was wrong or stale, and no acknowledged write was lost. The checker noticed all 25 falsifications of the first record. The recorder never stalled for more than 44 ms.

1. **The Node reader died, and stayed dead. This is mended.** In the episode `moving`, with 6 servers paused, a retrieval of 16 slots hung for 17 s, and so did the reads behind it.
   Then every call failed with "the reader's worker has failed": 47 reads and 29 writes that should have completed. The command and the reading room were not affected.
   A further run (seed 827107, large, `--only moving`) gave each Node reader two more loops of 16-slot reads and two of plain ones. Both hung within 30 s, and died about 20 s later.
   The worker's error, which the package does not pass on, was a panic in `alloc/src/raw_vec/mod.rs:28`, so probably a capacity overflow, inside a future of the WebAssembly.
   Reading the code did not find the cause, and we suspected the retries and the look-up. A module with its functions' names showed it at once: ranges that had fallen back to one axis were
   unfolded with the two axes of the plain part, so a count of equations went below zero. It had nothing to do with a large library, and a relay could have brought it about.
   Each range now keeps its own scheme. That load, which had failed three times of three, then kept every promise, and the Node tests have the story.
2. **A new device could not read while both librarians were down,** once, after a revocation had changed the keys. It exited with 6. This is [documented](../../docs/collections.md#while-no-librarian-runs), but it narrows the third promise.
3. **`doctor` said that no librarian was ready,** once. It began at the instant at which both could call out again, and writes were acknowledged 0.2 s later. The recorder allows no grace.

Not covered: collections, three librarians, workers, the page, documents of over 16 slots, and privacy. In the large library the pager completed no listing, so paging went unchecked there.

## Tests that changed

These were read, and not run. No test of exact answers was loosened.

### Weaker

| Test | What it no longer shows | Does the design justify it? |
| --- | --- | --- |
| `late_heads`, a checkpoint on one disk | That servers build a named checkpoint that no disk has | It follows, since [they cannot merge sealed runs](../decisions/sealed-runs.md). But a way to recover is gone, so the new test is not as strict. |
| `long`, 16 slots against a rate | That they are paced by the rate. The bound is now an upper one | Yes: they count as one retrieval. The test shows no other limit in its place. |
| `writers`, the two of memory | A refusal within 5 names (now 341), and at 16 KiB (now 8) | Yes: servers hold tags, and a librarian fewer copies. Neither shows that the new estimate covers real memory. |
| `documents_of_too_many_different_words`, deleted | That such documents keep no others out of the index | The rule [is gone](../decisions/search-without-a-listing.md), but the story should have stayed as a test of the indexer. |
| `losses::the_text_of_a_lost_pdf`, of the command | That 22 short neighbours are named with the PDF | Yes: it has a wide row to itself. |
| Four of the simulation's `losses`, on chains of stripes, deleted | Giving up over 4,096 names, and purging what is left of a document that was given up in part | Yes: no document lies across stripes. `wide_rows` has no story of a row that is given up and then comes back. |
| `importing`, `setting_up`, `long` | That a library without long documents refuses to store one | Yes: it stores them, and two of the tests now require that fetching is refused. |
| Sign-in, in Node and the browser | That a librarian sees no reader's token while a relay serves | Yes: librarians hand out keys, so they learn who signs in. New checks require that relays see no token. |
| The simulation's recovery of the register | That it succeeds at once. It may now first declare a loss | It follows the command, and only after `NotShownCurrent`. Nothing bounds how often. |
| The simulation's check of the disks | It takes any file of keys as needed and intact | No. The file is new, and unchecked there. |
| `abuse`, huge requests | That a writer's 3 MiB is refused (now 9) | Yes: a chunk has 6 MiB. |
| The recorder's `on-disk` | A piece that is on no disk at all, beside others of its commit that are | In part: names are sealed, but the manifest's roots are not. Reads and the export would still miss the document. |

### As strict

- `two_signatures` gained two refusals. `revocation` only orders its set-up.
- `undoing` and `recovery space` open what is sealed before they search it. `space` now finds only a whole record, where it found any that ended in the document.
- The killed indexer is started again only if the kill missed, and the check of readers is never repeated. A round that missed is not checked.
- The seeds' counters keep their thresholds. The stolen root key keeps its 60 seeds, and gains 16 that are steered to the case that the dice had stopped reaching.
- `collections::wiretap` is new. It zeroes an `Ask`'s ticket before it measures the length, so it cannot see a leak in that field.
- The wiretap's stage requires neighbours only without long documents, and `Pair::is_meant_for` compares them only there.
- Its aim at the filler is as it was, since `8d1ea9f9` resized the slot instead.
- The planted `records-when-ranked` is new. It replaces a leak that was caught only sometimes, and adds 100 ms, so it shows only that a coarse one is caught.
- The rest follow new formats, types and limits.

## Two seeds of the simulation

Later fixes moved the timing of two seeds, which then met faults of the system. The seeds and their checks are unchanged.

- **Three librarians never made another checkpoint, and never tidied.** Servers had lost one that was built and not yet named, and each librarian proposed it for ever. One now builds it anew after eight refusals.
- **A server kept a blob of an old checkpoint,** which a purge would have missed. By reading, its write had outlived its caller, and ended after the removal. Such a blob is now listed again 20 s later, and the seed passes. A disk that takes longer still leaves it until a restart.
