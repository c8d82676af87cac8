# Where the index of the text lies, and how its blocks are fetched

A search of the text needs a few lists out of an index of 1 to 1.5 GB, at 400,000 opinions. Which lists it needs tells the words, so they must be fetched as privately
as a document is. The targets were that a search receives at most 1.1 MB, answers within twice a retrieval's wait, and costs the servers at most half a retrieval.
This entry is about storing and fetching the blocks. [The protocol](../../docs/protocol.md#the-index-of-the-text) has the exact account.

## How many blocks

1.1 MB is 4 slots, or 16 blocks of 64 KiB. Each word of a question needs a block of its own, and questions often have more than 4 words. So a search fetches 16.

## Two ways, both built

**The plain way** (`a73f22f`) seats blocks as documents, and makes a long retrieval of 16 slots. It needs nothing new of servers or relays. But each of the 16 queries
scans the whole shard, and each answer is a whole slot, of which three quarters are zeros.

**The cheap way** (`ee8b082`) leaves the blocks where they are, and changes the query. It covers only the stripes that hold blocks. Those are a quarter as wide as an answer,
so four queries travel under one seal, and a server puts their totals side by side. Masks and folds work column by column, so the relay's gathering did not change at all.

`bench/blocks` measured both, with 2,000 full documents and an index of 15,000 blocks. That was our guess at a full index, and the documents are a two-hundredth of a full library.
All 42 nodes and the reader shared 8 cores of a busy AMD EPYC virtual machine, in the optimised dev profile, in one run each. So the bytes are exact, and the times are rough:
the same retrieval took 118 ms in one run and 204 ms in the other. [The raw figures](../../bench/results/blocks.csv) name the cheap way's build `2df0f01`, which is `ee8b082` with the benchmark added.

| For an open reader, through a relay | One retrieval | The plain way | The cheap way |
| --- | --- | --- | --- |
| Received | 0.27 MB | 4.22 MB | **1.06 MB** |
| Sent | 17 KB, most of it ahead | 266 KB | 224 KB |
| All servers' processor time, one at a time | 252 and 262 ms | 818 ms | 320 ms |
| The same, 8 at a time | 69 and 79 ms | 564 ms | **171 ms** |
| The relay's, 8 at a time | 11 and 13 ms | 104 ms | 25 ms |
| Median wait at 100/20 Mbit/s and 30 ms | 118 and 204 ms | 618 ms | 432 ms |
| Median wait at 25/3 Mbit/s and 30 ms | 171 and 262 ms | 1,630 ms | 911 ms |

The cheap way's figures do not depend on the number of documents. A retrieval's do, and the plain way's are 16 times those. We kept the cheap way.

## Against the targets

The index [turned out larger](text-index.md) than we had guessed: about 23,000 blocks at 400,000 opinions. So the cheap way was measured again at that size, in the same way, on a quieter
machine and with a later build (`40dc1bf` in the raw figures).

| With 23,000 blocks | One retrieval | A search |
| --- | --- | --- |
| Received, and sent | 0.27 MB, and 21 KB | 1.06 MB, and 270 KB |
| All servers' processor time, 8 at a time | 94 ms | 204 ms |
| Median wait on loopback | 70 ms | 82 ms |
| Median wait at 100/20 Mbit/s and 30 ms | 110 ms | 302 ms |
| Median wait at 25/3 Mbit/s and 30 ms | 187 ms | 961 ms |

Nothing was run with 400,000 documents. What follows sets these figures beside those of [the capacity guide](../../docs/capacity.md), from other machines, and so is extrapolated.

- **Bytes: met.**
- **The servers' cost: met only if documents nearly fill their slots.** At the peak a retrieval from 400,000 full documents takes 500 ms of processor, so a search is 0.4 of one.
  Counted in multiplications it is 16 passes over 1.5 GB against one over 100 GB. Smaller documents make a retrieval cheaper, and leave a search as it is. Below about 200 KB
  on average the target is missed, and for compressed plain text a search costs more than a retrieval.
- **The wait: borderline at 100/20, and missed at 25/3.** Here a search took 2.7 and 5.1 times a retrieval's wait. At full size an idle retrieval's scan takes 95 to 180 ms, not 70,
  which would make that 1.4 to 2.2 times, and 3.2 to 4.5 times. With cards or small documents it is worse than here. The queries are the cause: 270 KB take 110 ms at 20 Mbit/s, and 720 ms at 3.

## What was not built

- **Sending a search's queries ahead,** as a retrieval's are. It would bring the wait at 25/3 to about 450 ms. But every open reader would leave 270 KB with a relay,
  four times what it does now, and anew whenever a rebuild changes the side. Sending them when the person begins to type would show that they do.
- **Letting each query cover only a part of the index,** as batch codes do. That is the way to cut both the upload and the scan further. It needs several copies of each block,
  or gives up words whose blocks fall in one part.
- **One message with all 16 queries.** It needs a quarter of the seals, and one pass over the blocks. But its answer is 1 MB, so every length that gathering checks would depend
  on the span, and the download could not begin until all of the upload had ended.
- **A different block in each lane of one query.** Two blocks' seats can put their poles at one point, and the answer then does not decode.
- **Numbering the blocks' stripes apart from the documents'.** Blocks have names in the catalog instead, so seating, repair, scrubbing, replicas and verification needed no change.
  The price is that a query for a document also scans the index, 1.5% more, and that rebuilding a full index sends each open reader about 2 MB of manifests (calculated).
  The index later grew to twice the documents' size, and got [a region of its own](regions.md).

A stripe's width is what marks it as one of blocks. Servers and readers know widths already, so neither the pieces nor the stripes gained a field. The scan on a graphics card
is untouched, since blocks get a second scan on the processor. A search therefore never waits for a turn over the documents.

## Switching and erasing

A switch is a compare-and-swap on the index in use, and lists the generations that stay. A generation records the snapshot at which it was begun. So once a switch has left one out,
it can never come into use, and the librarian erases it. That needs no clock and no lease, and of two indexers that race, one always wins. Storing 15,000 blocks took 9 and 14 s in the runs above.

## What we got wrong

- The first draft looked a block's name up in the whole catalog. A writer who found a name with the same 63-bit key as the block that pads a search could then have made
  just the searches with few words fail. A search now looks only among the stripes of blocks, which is also quicker.
- Relays' probes were for documents alone, so a server could have lied to searches for ever. Probes now copy the span of the readers that they imitate.
- Erasing came after the waiting writes in each commit, so an import that filled every commit put it off for as long as the import lasted. It now comes first, with half of the commit.
