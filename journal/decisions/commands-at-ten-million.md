# Commands and commits at ten million

**Decision.** A writer finds the names under a prefix by a binary search over a checkpoint's sealed blobs. An admin's commands keep the sealed list in a scratch file, and hold only the names that they
are about. A librarian finds wide rows by a look-up table. No format and no message changed.

## The problem

`sync`, `purge` and `reseal` opened every name, and `restore` kept every entry of the log, at about 250 bytes each: over 2 GB for ten million. Each write of a long document had the librarian pass over all long
documents four to six times, so an import of them took time with their square.

## Figures

`bench/growth names 100000 1000000` and `bench/growth long 2000 20000`, with a pilot's ten servers on four cores and the development build. Before is `ba761ac1`. Each figure is one run. The machine's load was 70 to 130 on 32 cores, so the waits in
[the record](../../bench/results/growth.csv) say nothing, and processor times vary by about a third: `ls`, which did not change, is the control. The log has a fifth as many entries as there are documents. There is no index of the text.

| At 100,000 / 1,000,000 | Processor ms, before | After | Peak MiB, before | After | MB received, before | After |
| --- | --- | --- | --- | --- | --- | --- |
| `sync --prefix` of three files | 240 / 1,730 | 130 / 240 | 72 / 299 | 46 / 70 | 3.0 / 28 | 1.9 / 8.6 |
| The same again | 200 / 1,190 | 120 / 250 | 63 / 280 | 45 / 66 | 0.03 / 0.02 | **1.9 / 8.5** |
| `mv PREFIX` | 330 / 1,950 | 160 / 370 | 71 / 123 | 49 / 71 | 2.6 / 25 | 2.6 / 11 |
| `restore NAME` | 40 / 240 | **90 / 400** | 40 / 110 | 40 / 71 | 1.3 / 13 | 1.5 / 14 |
| `purge` | 310 / 2,530 | **610 / 3,550** | 76 / 329 | 89 / 121 | 7.0 / 66 | 5.8 / 54 |
| `reseal` of a collection of three | 190 / 1,390 | 60 / 150 | 69 / 319 | 41 / 60 | 4.1 / 40 | 3.1 / 27 |
| `ls PREFIX`, unchanged | 150 / 890 | 180 / 1,290 | 64 / 108 | 71 / 120 | 2.6 / 25 | 3.0 / 28 |
| `log NAME`, unchanged | 50 / 370 | 80 / 490 | 39 / 69 | 41 / 71 | 1.3 / 13 | 1.4 / 13 |
| `put`, `mv` or `rm` of one, unchanged | 0 to 10 | 10 to 20 | 30 to 35 | 31 to 35 | 0.01 | 0.01 |

To upload 2,000 and 20,000 long documents took the librarian 2.2 and 64 s of processor time before, and 2.4 and 25 s after.

## The names under a prefix

| Option | Verdict |
| --- | --- |
| Ask a librarian for the rows | Nothing would show that they are all |
| Keep the device's sealed copy, and open a part | The fewest bytes on a repeat. But it holds 25 bytes of every name, on disk and in memory, and all of it comes again after each purge |
| A table of segments in the checkpoint's contents | One step in place of eight. But stored runs have none until a purge merges them, and the contents' hash is signed |
| **Search the blobs** | Works on every stored checkpoint. A segment has 6 bytes of header and its generation in the clear, which is enough to guess where one begins |

A guess only counts once the segment has opened, and only to move the start forward. So a writer cannot be led past a row. The price is that she walks from header to header through the collections that are not hers.
A relay sees which blobs she takes. Writes are not private, but a reader's dry run and `ls` are, so those still fetch everything.

A sync's ledger forgets the serials that its listing lacks, so each prefix of a large library has its own.

A review made within the project played the same random stories to a small and a large library, with colleagues, purges, turns of the keys and a ledger in the format of `ff512f66`. Every write and the final contents agreed.
Four dry runs did not: they took a file that a sync of an inner or an outer folder had stored for replaced, or for a conflict. A ledger now borrows from those of such folders.

## An admin's commands

A purge passes over the scratch file three times: for the document's names, for its lengths, and for the index's blocks. That is why its processor time rose. `restore` passes over the log twice, the first time to learn which names moves have joined.
`reseal` takes 500,000 names for each pass, in the order of their slots. It sends the long documents of a row together, and waits once for all to settle, where each waited a second and had the row coded anew. That gain was not measured.
Removing a member fetches the list once for all her collections.

## In a commit

These were found by reading. Only the first was measured.

| Grew with | Now |
| --- | --- |
| Long documents: `standing`, `holder_of`, displacing, joining sparse rows, the archive's weight, and what `sync` asks of unchanged files | A table by key, size and root, which is made when first needed |
| Blocks: every switch of the index looked up each block of each generation, 3 million at the target | It counts the rows between the first and the last |
| Blocks: each second's housekeeping passed over a generation that was being uploaded | It goes from generation to generation |
| Stripes: a server copied its index, 36 bytes a stripe, under its inventory's lock | It does so outside the lock |

## What is open

- A commit still passes over all stripes a few times, in the librarian (`placing_for`, `Room::new`) and in a server (`RegionView::all`, the index's copy). With `--sizes full --slot-bytes 384` and no index,
  single puts cost the librarian 15 ms each at 50,000 stripes and 23 ms at 125,000, and a server 35 and 65 ms beyond its idle work. By a profile at 50,000, half of the server's time went to the packer's rounds, which
  look at every loose piece. Pieces so narrow probably all stay loose, which those of real slots do not. `RegionView::all` took 0.2 ms.
- A first `sync`, and moving a long document, have the librarian pass over all kept versions.
- `sync` without a prefix notes every name, and `give-up` holds them. So does the indexer that `purge` and `reseal` run. `purge` holds the names of all blocks while it waits for them to go.
- A repeated `sync` fetches its blobs and the manifests since the checkpoint again. By calculation that is 30 to 50 MB at ten million.
- `purge` and `reseal` download the whole list, and `purge`, `restore` and `log` the whole log.
- A sync that deletes over half of a prefix of under 20 documents fetches the whole list, to tell whether that is most of the collection.
