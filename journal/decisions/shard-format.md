# The shard, on disk and in memory

## The problem

A shard changes ten times a second while queries pinned to several snapshots scan it. It must survive a power cut, show
up its own damage, give space back, and be read at the speed of memory.

## On disk: a file for each thing, named by its hash

```
head-0, head-1            the newest head, written in turn
manifest-NUMBER-HASH      one commit's changes
checkpoint-NUMBER-HASH    a compressed megabyte of the catalog
piece-ROOT                this share's piece of one version of one stripe
```

| Option | For | Against |
| --- | --- | --- |
| One large file with an allocator and a log | One sync for a commit | A recovery procedure of our own; holes to punch or compact |
| An embedded key-value store | Transactions | Rewrites 262 KB values while compacting; one damaged page can cost the store |
| A file for each thing | Nothing to recover: a file matches its name or is fetched again. Deleting frees the space. | A sync for each file and one for the folder |

We built only the last. The choice rested on a measurement of the cost that speaks against it: a synced write of 256 KB
took 0.5 ms on the development machine's disk, beside tens of milliseconds for the rest of a commit. On 40 machines under
600 retrievals a second, uploads stay far inside their one second ([one-cell-run.md](../measurements/one-cell-run.md)), so the other two
had nothing to win.

The head is the exception. A query can bring a new one, and must wait until it is durable. So it is written in place
over the older of two small files, which does not touch the file system's journal; a torn one leaves the other.

A piece carries the hashes of all 40 shares' pieces, and the manifest only the hash of that list. Putting the lists in
manifests would have added 21 MB to every reader's catalog at 400,000 documents, for something only servers check.

## In memory: packed into huge pages

Mapping the files would have been simplest. But an earlier measurement that huge pages gain nothing was made at large
batches, and a lightly loaded server runs small ones. With the reference kernel on one core of a Xeon, 0.22 GB, two runs
each (G multiply-adds a second):

| Batch | 4 KiB pages | Huge pages |
| --- | --- | --- |
| 1 | 11, 11 | 14, 15 |
| 8 | 65, 72 | 95, 93 |
| 32 | 158, 171 | 175, 173 |

So pieces are copied into an arena of huge pages (`scan/memory.rs`), which returns each 2 MiB to the system as it
empties. It also means that a disk that rots cannot change an answer.

The arena first took the lowest gap that fitted, found by walking them all under its lock. The simulation, whose
hundreds of servers share one arena, showed the cost: 64 seeds took 27 and 30 s on a busy 32-thread Xeon (16 cores), with
four or five threads at work. Looking up the shortest gap that fits in an index made that 5.5 and 5.6 s.

Each piece is immutable and lies by itself, in plain row order. Laying the shard out tile after tile was 5-25% quicker in
earlier measurements on Zen 5, and within noise on the Xeon (163 against 150 at a batch of 32, 85 against 92 at 8). It
would make every commit copy a whole block of stripes. A snapshot is instead a list of pointers that shares all unchanged
blocks with its neighbours, and one turn of the scan serves them all.

## A wrong guess

We expected the system allocator to fault answer-sized buffers in again and again, and had another one ready. A loaded
server showed 39,000 faults in some 12,000 queries, start-up included, so it stayed out.
