# Short documents side by side

## The problem

Each document had a seat to itself, and the narrowest stripe had seats of 16 KB. Published opinions have a median of 8 KB and compress
threefold, so most of what servers stored and scanned was padding. Ten million documents would have made 417,000 stripes: as many files on
each server, and queries of 330 KB. At 83,000 stripes, servers already spent most of their time walking lists of pieces.

The aims: scan at most 1.15 times the compressed bytes, keep a query under 100 KB at ten million, let neither creep, and send the servers at
most 2.5 times an import's bytes, where the code alone makes 1.67.

## The options

All the arithmetic goes column by column, so what one coefficient multiplies may hold many documents in each seat. The first two columns are on paper.

| | Narrow stripes in a row, with a header stripe | Shared seats, sent whole | **Shared seats, sent as patches** |
| --- | --- | --- | --- |
| Pieces on a server, for 9 million texts | 375,000, each with a label of 1.3 KB on 5.3 KB | 8,000 to 10,000 | The same |
| Scan, card, workers, repair | Need ragged rows, or a second copy | Unchanged | Unchanged |
| Verifying | Needs each seat's layout, and hashing that hides the number of neighbours | One hash of all that was decoded, as before | The same |
| A lone text sends | 0.3 MB | 10.5 MB | 0.4 to 0.5 MB |
| An import sends | About 2 times | 5 times, or 3.3 by writing narrow stripes and merging them once | 2.0 to 2.7 times |
| A librarian reads back | 0.1 MB | 6.3 MB | 6.3 MB |

We had planned the first, and built the third. It pays in the last line alone, and that is what every write to a library of full slots costs.

## How it works

- A seat is a path and then records, with zeros in the gaps. The reader hashes all 262,656 decoded bytes before it parses any, so it needs no
  layout. A free seat now has a path too, so that a location that has gone stale can be verified.
- A seat's bytes are dealt to the lanes 64 at a time. Before, each lane had a sixth, and widening a stripe moved every byte.
- Documents that stay keep their place. The librarian compares the seats before and after, and sends the columns that differ. The server checks
  the piece that results against its label, so a patch needs no trust. Any server that cannot use one is sent the whole.
- The catalog has each document's stored size, but not its offset. So closing gaps changes no name, and devices hear nothing of it.
- Every key in the index is odd, and the spare bit says whether it is the last of its slot. A library of full slots has the very bytes that it had.
- A stripe has at most 2,048 names, and long names count for several, since one manifest must be able to give it up.

## Seating and tidying

A document takes the emptiest seat, so that a commit adds level layers. A stripe that is seven eighths full takes nothing new: one document in
a gap sends 40 times its bytes. Above a sixteenth of waste, tidying narrows the loosest stripe or empties the lightest, and only if that gains.

The planner alone, with 60,000 texts (`seating/density.rs`). Each cell has the bytes scanned for each one stored, and the stripes.

| | Imported | As many replaced at random | Two thirds deleted | As many added |
| --- | --- | --- | --- | --- |
| Texts, sorted by size | 1.05, 64 | 1.07, 59 | 1.07, 34 | 1.07, 56 |
| Texts, unsorted | 1.06, 55 | 1.07, 57 | 1.08, 34 | 1.07, 56 |
| 6,000 full slots | 1.00, 250 | 1.00, 250 | 1.06, 88 | 1.00, 250 |
| 6,000 of any size up to a slot, unsorted | 1.15, 148 | 1.17, 151 | 1.12, 47 | 1.14, 144 |

The last line is a loss: 16 classes of widths made about 1.06 of a fresh library of that kind, though they let deletions add a fifth. Taking the
emptiest seat packs large documents badly. Real collections have many more small ones, so we kept the one rule.

## Measured beside 4d0bcc67

`bench/side-by-side` and the trial, on 32 cores of an AMD EPYC, three runs of each in turn. The later commit is 1c6bdcbe, which also has signed writes,
certified heads and changes to the scan, so differences in time are not this change's alone. Bytes received include all else that the servers heard meanwhile.

| | 4d0bcc67 | 1c6bdcbe |
| --- | --- | --- |
| **30,000 texts:** 468 MB, or 152 compressed | | |
| Pieces, over the compressed bytes | 3.83, in 1,253 stripes | 1.04 to 1.05, in 30 or 31 |
| The import sends, over the compressed bytes | 8.9 to 9.2 | 2.7 (0.87 of the files' own bytes) |
| Imported a second | 1,106 to 1,226 | 963 to 1,115 |
| A `get` sends | 24.6 KB | 9.3 KB |
| A lone upload of 3 KB sends | 1.0 to 1.5 MB | 0.43 to 0.52 MB |
| Of 60 KB | 3.0 to 3.3 MB | 2.7, 2.8 and 7.1 MB |
| Of 256 KiB | 10.9 to 11.0 MB | 10.8, 10.9 and 15.9 MB |
| Replaced at random, a second | 112 to 119 | 149 to 174 |
| **1,500 full slots** | | |
| The import sends | 2.03 times | 2.03 times |
| Imported a second | 506 to 598 | **313 to 421** |
| **10,000 full slots,** 60 reads and 10 writes a second | | |
| Median and p99 | 157 to 180 ms, 324 to 381 | 131 to 173 ms, 220 to 358 |
| A read sends and receives | 15.1 and 269.4 KB | 15.2 and 271.5 KB |
| **200,000 texts,** the same load | | 45 to 57 ms, 82 to 106 |

No read was wrong or refused. At ten million texts a query would be 54 to 57 KB, and 72 KB at the worst density above. That is worked out, not run.

Two misses, which [importing millions](importing-millions.md) takes up:

- **An import of texts sends 2.7 times their compressed bytes.** Every server gets every manifest, which is about 0.5 of that, and a writer's 256 writes under
  way make commits of only five layers. It was 5.4 to 5.6 on four busy cores, with commits of whatever happened to be waiting. Lingering for up to 200 ms
  while writes pour in made that 3.0 to 3.4 by itself, and that import a third quicker. For documents of 60 KB it changed nothing (2.1 and 2.2).
- **Full slots import about a quarter more slowly.** We have not found which change did it. Suspects: lingering, which large documents do not need; hashing a seat,
  which now happens inside the commit; the copy that dealing makes; and the digests of signed writes. Try first to linger only below a stripe's worth of bytes.

The 30,000 texts fit the librarian's cache of 256 MB. In a larger library each random replacement reads a stripe back, and we did not measure that.

## What a review made within the project found

| Finding | Answer |
| --- | --- |
| A growing stripe could reach the width by which blocks are known | Widths of documents go in steps of 256, which that is not |
| A vacated slot no longer names a document | The key goes that belongs to one of the manifest's names. Tested at every earlier snapshot |
| Small or unsorted commits send far more than 2.5 times (its model: 3.7 for 256 unsorted) | True. `put` sorts; a program that writes unsorted does not get this |
| A stripe between a sixteenth and an eighth free is closed but wasteful, and one large document could block tidying | Replacements use their own stripe's room, and stripes are ranked by what narrowing could gain. See the table |
| Replacing a small document reads 6.3 MB | True. A commit now takes every waiting write whose stripe it has anyway |
| A planner that knows no offsets may find no gap | Laying out closes gaps from the end, as far as it must |

## What went wrong

- **A lost stripe stopped every upload.** With classes of widths it had stopped those of its own width. Now it was the open stripe for all of them,
  and two old stories failed. A commit's choices now name the stripes that could not be read back, and those take nothing new.
- **Tidying showed a bug in exporting.** An export from 24 servers needed a certificate of 32, and got one only because a relay had kept it. After a
  commit that nobody had read, it failed. An export now makes do with a pin, and then moves no mark.
- **Tidying was too eager in small libraries,** where it measured the waste against one narrow stripe. It now waits for a stripe and a half of the mean size.
- Our first generated texts, of 64 words, compressed nearly fivefold. They now have numbers among the words.

## The server's lists

A sweep looked at every piece twice a second, and choosing a gap to repair looked at every gap. Now a sweep looks only at pieces that the newest
snapshot lacks, and gaps wait in ordered queues. Each unit of the scan still hands the kernel a slice for each stripe, but takes them from flat
arrays that snapshots share, and no longer asks each piece. We did not measure these three by themselves.

## Long documents

Wide rows, for documents of up to 256 MiB, are built on the branch `wide`, and are not in the product. They refuse a long read while servers rebuild, and two of their tests fail. Their entry on that branch lists what is left.
