# Long reads whose class takes seconds to read

## The problem

At ten million documents the class of 16 slots is 15 GB a server, in about 17,000 shared rows, and all classes are 38 GB. Those sizes, and every figure below that is not said to be from a test, are calculated.

| Wall | Why |
| --- | --- |
| 16 slots took three turns | The first range went alone, to bring the relay the set, and then eight at a time |
| A relay carried 16 ranges at a time | 25 reads a second at 1.5 s a turn are 600. Its queue also shrank to 4 once a stay passed 1.1 s, though fewer places do not shorten a shared pass |
| The reader hedged after 1.5 s | Or called its relay a trickler after 0.8 s, if another had just served it a plain read |
| The relay fetched further sums | It did so for any server a fifth later than the others, at up to 5.5 MB a range |
| A larger class never ended | A range that took over 4.4 s began again from nothing. A piece of a row of one document was read for each of its 24 ranges |

## The class of 16

| Change | What it gains by itself |
| --- | --- |
| The set goes ahead in a `Park`, and then all ranges leave at once | One turn and a round trip, where there were three turns. The set is about 70 KB and goes once. Each range encloses the aim of 4 KB. Together that is 55 ms at 20 Mbit/s |
| From 188 rows on, a relay has 256 fixed places for short classes, and 96 for the others | Five relays carry the 600, with room for chance |
| An attempt has a grace, which follows from the number of pieces | It is late after 3 s, and no trickler in the first 1.5 s. A library of under 188 pieces has none |
| A relay waits up to 0.5 s longer for a late range | Servers whose turns differ by a third draw no further sums |
| A gatherer keeps one forecast for documents, one for blocks and one for short ranges | A search's round had counted as a plain read that was late. Ranges had taught nothing, and went by the documents' forecast. Look-ups still teach nothing |
| A range costs at most half a retrieval | A read costs 9, so it goes at once at a rate of 4 |

In the simulation, twelve readers whose servers take 1.3 to 1.7 s a turn each end within 2.5 s, with one set, no hedge and no further sums, while they also read plainly.

A long read still waits for its look-up, which it must, and for its plain part, which it need not. That is about 250 ms of a budget of 4 s, of which the whole takes about 2.7. Overlapping them would have two attempts' rules share one route, so it was not done.

## The larger classes

All queries for the 24 ranges of one stripe form one circle, whatever their class, and a reader asks for those 24 together. Each step reads the next pieces that any of them lacks. So one reader has each piece of its class read once,
and a query ends one turn after it has joined. Circles take steps in turn.

A query that has run for 1.5 s outlives its call by 24 s, under the hash of its bytes. The reader sends it again within its grace, and the relay asks every sound server, so that none begins late.
It needs no lease after its first call. A dropped row's lease is longer by the time for reading all rows once. All such queries together have 1 GiB, which is about twenty readers in the first stripe.

| Test | Result |
| --- | --- |
| 24 ranges over 3,200 pieces, with a pass of five calls | At most 1.1 passes are read. With a second reader half a turn later, at most 1.6 |
| Four readers in the simulation, with 3,000 long documents, a pass of two calls and a server that restarts | Each ends within 25 s with one set, and no plain read takes 0.5 s. The simulation has no processor time, so it does not show the shares |

| Option | Why not |
| --- | --- |
| A common clock says which range to begin with | Most bytes lie in the first stripe, whose circle anybody joins at any time. And leases rest on going from the first range to the last |
| One circle for all stripes | Each of a reader's 43 stripes would wait for a turn over everybody's |
| All ranges of a class at once | 268 MB of totals for each query of 1,024 slots |
| A refusal that says "still at work" | A relay could say it for ever. The bound must come from the rows anyway |

## What we got wrong

- Asking every server, and the fixed places, first applied to every library. Two tests of small, starved ones failed. There a range costs its messages and not its pass, so places that adapt are right.
- In a new test, four readers of 16 slots met servers that gave 2.5 ranges a second, and one was refused for overload. We blamed the fixed places, which then began at 12 rows, and next the 16 ranges at once. It fails without either.
- With the `Park` and only eight at once, a read that had found no relay left a slow line too full for the next, in the simulation. With 16 it does not. Why was not traced, and a device that is short of memory still keeps eight.

## What a review made within the project found

- **That test of four starved readers cannot pass,** and fails on `ba761ac1` too. It asks for 26 s of work, and its tapped readers count no bytes, so nothing puts off their 20 s. It is on the tag `archive/starved-short-readers`.
  We ran it once each with 2, 4 and 8 readers, and servers that take 50 to 400 ms a range. Of 98 reads, 49 ended before this change and 56 after it. With three relays it was 43 and 49.
- **A kept query outlived a purge.** A read that began before it could bring the document minutes later, and its totals stayed in memory for as long as it was sent again. Now a purge that ends a lease drops all kept queries.
- **Workers lost their shelf of long documents whenever over 32 pieces came at once,** and so at each step of filling it. Nothing kept the old shelf until the new one had arrived, so they unpacked all of it, and ranges went to the disk.
  Now the last that they held stays meanwhile, and queries use it. If it has pieces that were dropped, it stays for about 4 s at most.

## What is left

- Nothing here was measured with a large class. The 250 pieces a second behind the grace are a guess at a slow, shared disk.
- A device with eight reads of the larger classes under way can use up its credential's memory at a relay.
- A relay that stalls a larger read is left only after the grace, which is 6 minutes for the first stripe at ten million.
- A probe is not sent again. So it ends no pass of over 4.4 s, and a server that lies only in those is not found. Its readers get an error, and never wrong bytes.
- A reader without a relay keeps eight ranges under way, and so has the rows of one document read three times.
- The long classes read the shared rows from the disk, also where workers hold them.
