# The scheme, and how documents lie in it

> **Superseded in part.** Stripes of like-sized documents and the empty stripe for a missing name still stand. A document now has
> 6 lanes, and answers are [sums of several widths](sums.md). Its hash has moved
> [from the catalog into its seat](catalog.md), and liars are [found differently](naming-liars.md).

## The problem

A retrieval must stay private against any 4 servers, and decode from any 34 of 40. The documents are stored in a [40, 24]
Reed-Solomon code, so that any 24 servers' pieces rebuild them. Two costs matter. Each server must pass over all of its data for every
query, which is nearly all of the processor time. And in the published schemes the query is far larger than the document, and must
cross a caseworker's link.

## The scheme

These were worked out, and the kernel figures measured, before the first line of this code. *Lanes* are the parts of a document
that one query fetches side by side. With two *axes*, a query is sent as two short vectors whose product is the long one.

| Per retrieval, 400,000 documents (calculated) | Passes | Reader sends | Reader receives |
| --- | --- | --- | --- |
| As in the papers: one document to a codeword | 4 | 64 MB | 1.75 MB |
| 24 documents to a stripe; 7 lanes, 1 axis | 1 | 4.7 MB | 1.5 MB |
| 3 lanes, 2 axes | 1 | 0.031 MB | 3.5 MB |
| 3 lanes, 2 axes, through a relay | 1 | 0.035 MB | 0.26 MB |

Other systems were timed on one core over 4,096 records and extrapolated to 400,000: 180 core-seconds a retrieval for
Percy++, 12 for SimplePIR, 8.9 for RAID-PIR's kernel and 5.1 for a two-server DPF, against 0.5-0.9 projected for this
scheme. Of those only Percy++ takes both 4 colluders and 6 silent servers.

One implementation serves the last three rows; lanes and axes are settings. The [baseline](../measurements/baseline.md) ran the second,
and the last is the default ([query-shape.md](query-shape.md)).

## Padding is neither stored nor scanned

The tenant's own estimates pad every document to 256 KiB, but the 180 sample opinions average 76 KB. Scanning zeros changes no answer.
What stood in the way of skipping them is that a stripe mixes 24 documents, so it is as wide as its longest.

| Option | Verdict |
| --- | --- |
| Pad everything | Simple, and for the sample opinions about 70% of all work is on zeros. |
| Cut a document into lanes of a fixed third of the slot | A 76 KB document fills most of its first lane, so the stripe keeps nearly its whole width. |
| Cut it into three *equal* parts, and seat documents of one size together | Chosen. |

Stripes come in 16 widths, and a piece holds only that many bytes of each lane. An answer is always the full width, and
is byte for byte what the padded library would give, so the privacy argument is untouched: the work depends on the
library, which operators know, and never on the query. The librarian pays for this. A document that is
replaced by one of another size moves to another stripe, so two stripes are rewritten. And each width keeps a partly empty stripe.

Measured on 40 two-core machines at 600/s with 20,000 documents ([one-cell-run.md](../measurements/one-cell-run.md)): with sizes spread
evenly up to the slot a turn of the scan took 8-20 ms (median, by machine), and with every document full 50-140 ms,
or 200-500 ms in worse runs, since those machines were then near their limit.

This makes "5 GB" ambiguous, and a benchmark on short documents would flatter us. So every figure says `full` (each
document fills its slot: the tenant's worst case) or `mixed` (about half the work, and what `up` generates).

## A name that does not exist

It must cost a retrieval like any other, verified like any other. The first idea was to fetch a random existing
document. That needs a second lookup, which may have been deleted by the pinned snapshot, and fails in an empty library.
Instead a query spans one stripe more than the snapshot has. That stripe is empty by definition, so it decodes to zeros
with a known hash.

The empty stripe has a second use. A relay that tests the servers asks for it too. As the document is known to be zeros, there
are 3 unknowns fewer to solve for. That leaves 9 spare answers rather than 6, which can name 4 liars rather than 3. (That was true of 40 answers alone. With fewer, liars
could [have honest servers named](naming-liars.md).)

## One hash over every decoded byte

Hashing the document and then checking that the rest is zeros would take a time that depends on the length. The catalog
holds the hash of the document *with* its padding and filler, so verifying is the same work for every document.

## Correcting liars

Each byte position across the 40 answers is a codeword, and the same servers lie in all of them. Decoding the positions together
can therefore find up to 5 liars, where one position alone finds 3. But past 3, whether that succeeds depends on the wanted seat,
so 4 liars could learn the seat from it. The reader therefore corrects no more than half as many answers as it has to spare.
