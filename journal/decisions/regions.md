# How a plain read comes to scan documents alone

The blocks of the text's index [were seated among the documents](index-blocks.md), when we took the index to be 1.5% of a library. For plain texts it turned out to be 18 KB a text, which is
several times the texts themselves. A plain query covered every stripe, so an index cost every read. With 80,000 texts, making one took a shard from 21 to 82 MB, and the median read from 67 to 193 ms
(one run, all nodes on 8 cores). At ten million documents a read would scan 11.7 GB in place of 4.2, and could not be made from 28 servers at all (calculated).

[The protocol](../../docs/protocol.md#regions) has the exact account of what was built.

## What had to hold

- A query's length and its scan follow from its own region.
- A piece keeps its number under everyday writes, since the scan packs a piece anew when its number changes.
- A reader and every server agree on the numbering of a snapshot, though each began from another checkpoint.
- A stored library opens as it is, with documents on both sides of its blocks.
- The index can later be cut into several regions, whose blocks may be of one width.

## The options

Only the last was built. The others fell on paper.

| Option | Why not |
| --- | --- |
| Keep the numbers, and scan the blocks' stripes as zeros | It mends the scan alone. The query still grows with the index, and so does the limit of 28 servers. It remains as the numbering of snapshots that were stored before |
| Number a region's stripes by their rank, as searches did | It needs no new format. But emptying one stripe, or filling one that the index has left, renumbers all that follow |
| Give a stripe the lowest free place, by a rule that everybody applies | The result depends on history, which stored checkpoints lack, so two parties that began at different ones would disagree. With a new field to mark where the rule begins, it is the last option with the policy frozen into every reader |
| Give each region its own range of stripe numbers | It is the cleanest to read, with no table at all. But a slot is a stripe's number, so the index would have to be made anew, and every document that lies beyond it coded anew, under a new slot. All that holds stripes in a list would change: seating, checkpoints, exports, salvage |
| **Manifests give each stripe a place in a region** | **Chosen.** It costs a table of up to 4 bytes a stripe, beside the 36 that a reader holds already |

The table is one more level of indirection, and only queries go through it. Names, slots, hints, pieces, repair, salvage and exports go by a stripe's own number, and did not change.
To move a stripe codes nothing and rewrites no file. So the migration is the librarian's ordinary closing up, in a few commits that it makes by itself, and the stored index stays in use.

A library that has never had a block has no table, and its manifests and checkpoints have the bytes that they had.

## Closing up

A switch leaves a hole as large as the old index. Left alone, that would make a search's queries 1.4 times as long for half of the time. So the last stripe moves into the lowest hole while more than
an eighth of the places are free. That is at most one move for each stripe that was emptied, and a move costs a server what a write does. Neither the eighth nor the 64 moves of a commit was tuned.

## Attacks

| What if | Then |
| --- | --- |
| Two parties began from different checkpoints | The table is in the checkpoint's index, and manifests change it by plain assignments. Readers, servers and librarians all run `Index::apply`. Before the first placing, the numbering follows from one snapshot's widths and from no history |
| A reader's index is ahead of its pin | Each step keeps what undoes its placing, as it does for digests |
| A hint is older than a move | A hint has a slot, which no move changes. The place is looked up at the snapshot that is read |
| Queries were parked before a move or a switch | They depend on the side of the documents' region alone, and are aimed later |
| The look-up of a place is timed | It compares the stripe with every place, and branches only on the table, which is public |
| A large library's device has only fronts and outsets | The placing is in the front, and the table in the outset. Neither grows with the names of a commit |
| A relay sizes its probes | The sizes are in every manifest. A server that was left out must now answer rightly for each region that has stripes, since a plain query no longer touches its blocks |
| Two librarians must make the same commit | The placing is a function of the parent's index and the commit's stripes, and is made in `Catalog::complete` |
| A stolen librarian gives a stripe no place, or two, or one in the wrong region | All still agree on the table. A document without a place fails its verification, and is not called missing. A server refuses to scan a region of blocks that has a wide piece. The next honest commit works the table out from the stripes, and so mends it |
| A server lacks pieces of one region | It answers for the other. Its status still says that it is catching up, so relays ask it last |

## What it gained

The program of `ff512f66` stored 16,000 synthetic texts, indexed them, and stored 1,200 more. That left each server 19 pieces of documents (4.6 MB) and 183 of blocks (12.3 MB).
A plain read scanned all 202, and now scans the 19. A share's query has a side of 5, where it had 15.

The new program then opened that library as it was. Below are three rounds that took the four cases in turn, each with 40 runs of `get`, one at a time, and every answer was right. All nodes shared 3 cores of a machine
whose load was 125 to 190, in the optimised dev profile. So the waits are rough, and they include the command's start.

| Program | Library | All servers' processor time for a read, ms | Median wait, ms |
| --- | --- | --- | --- |
| `ff512f66` | The 16,000 texts, with no index | 161, 139, 126 | 201, 169, 149 |
| `ff512f66` | With the index and 1,200 more | **246, 308, 345** | 220, 238, 270 |
| With regions | The 16,000 texts, with no index | 171, 173, 165 | 200, 170, 149 |
| With regions | With the index and 1,200 more | **163, 167, 187** | 160, 166, 150 |

An index doubled the cost of a read, and now adds nothing that these runs can show. The new program also has [the packed scan](packed-shard.md), which packs nothing in so small a shard.
So compare each program with itself. Why it took more time without an index was not looked into.

## What is left

- A server that rebuilds fetches both regions in one order, unless queries wait. With documents first, it could be of full use to plain reads after a third of the time.
- The librarian tells a stripe's region by its width. A second region of blocks needs a mark on each generation for that, and a new `Region` and `Span`. The manifests' format, readers' tables and servers' views take it as they are.
- A device still holds a digest for every stripe of the index, even if it never searches.
- Each commit costs servers and librarians one pass over the table. That was not measured.

## What we got wrong

- We first looked for a numbering that follows from a snapshot alone, and is both dense and stable. Every one that we tried shifts many places for some single change.
- A server looked for a query's missing pieces among all that it lacked. With regions, a server without its index would have gone through a hundred thousand for each plain read. Each region now remembers its own.
