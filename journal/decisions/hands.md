# How a search gets by with two passes over the index

[Lists of runs](lists-of-runs.md) later replaced the filters, in another way than the last section expects.

Each of a search's 36 queries covered all blocks. At ten million texts the index is 180 GB, so one search would cost the servers 64 plain reads and send over 6 MB of queries (extrapolated from 80,000 texts).
A design on paper had each stripe belong to two public parts, and each part get one query. We attacked it, timed its scan, and built what was left. The code says *hand*, since an index's *parts* are something else.
[The protocol](../../docs/protocol.md#hands) has the exact account.

## What the design forgot

Rates are from 5,000 to 20,000 simulated questions, with blocks in random stripes.

| Finding | What we did |
| --- | --- |
| **Small parts cannot be dealt.** Every word takes a block of the recent part too, whose lists lie in a stripe or two. Six words then always lose one, and still 31% of the time if they lie in 12. A small collection is alike | Only a main part's large shelves are dealt, into a region of their own. Every query covers all other blocks, which so fit any hand |
| **A page of 12 records does not fit.** Of 12 hands one record is missed 91% of the time, of 16 hands 38%, and of 24 hands 5%. Paging by offset counts on exactly 12 | Records and directories are not dealt. They are under 1% of the index, and their round now covers no dealt stripe at all |
| **24 neighbouring blocks share a stripe,** so a long list could be read two blocks deep | The indexer shuffles dealt blocks' numbers. To spread them as they are stored would instead make erasing, which goes by name, code each stripe 24 times |
| **The planner cannot know the hands.** Places move with any commit, and in the page it runs in another thread than the index | Blocks are assigned when the queries are aimed, at the round's own snapshot. A missed one comes back empty, and the plan is cut down afterwards |
| **No pause hides the aiming,** so a relay could time a matching that searches | It is cuckoo insertion with a fixed number of steps and no branch. A test compares it with a plain matching |
| **A missed block can make a false match sure:** a phrase's run, a table's list, or a citation's parties | Those make all that they would have judged near misses. `left_out` alone would not do |
| **Packs are not in the order of places** once writes have filled their gaps, so ranges of places would not keep them whole | Each of the 144 piles has its own packs, and all share one circle |
| Hands for 16 queries miss more (4% at eight words) | A round by hands has 24, even in a library that is not large |

What others see. Four servers see 24 independent queries over sets that follow from the snapshot. Idle hands are aimed at the empty stripe and verified, so damage to one hand tells nothing.
A probe copies a reader's span, and so covers each set. Anybody can now see how many dealt blocks each shelf of over a million texts has, though not whose it is.
Somebody who can open the index can work out which questions miss a block, and so which may be asked again. That is the old leak of what a person does next, and is a little wider.
A stolen librarian can deal a stripe of records, which fails searches until the index is made anew, or undeal all, which makes them dear. It could already switch to no index.

## How many hands for a stripe

| Questions that miss a block, of so many dealt ones | 4 | 6 | 8 | 12 | 16 | Fetched of 24 | Passes |
| --- | --- | --- | --- | --- | --- | --- | --- |
| **One of 12 and one of 12** | 0.03% | 0.12% | 0.65% | 5% | 29% | 20.4 | 2 |
| Any two of 24 | 0.00% | 0.03% | 0.26% | 4% | 25% | 20.5 | 2 |
| One of 8, three times | 0.00% | 0.00% | 0.00% | 0.01% | 0.06% | 22.8 | 3 |

We chose the first. Its 144 piles fill packs twice as well as 276 would, and a position in a hand is one division. The third would all but end the misses, for half as much again and 512 piles, and was not built.
A list is of use only up to its first missed block, so a question of 2 to 6 long lists reads 18 to 20 blocks where it read 24. Both everybody's shelf and a collection's may be dealt, and a word then takes two hands.

## The scan gains far less than the multiplications do

The example `hands` gives one server's processor time for a round of 24 queries ([raw](../../bench/results/hands-scan.csv)). These are medians of five, taken in turn, on 4 threads of an AMD EPYC
whose load was 110 to 260, in the optimised dev profile. So memory was slow, and the waits say little.

| Stripes | Piles are | One search: over all, ms | By hands | Each of 8 at once: over all | By hands |
| --- | --- | --- | --- | --- | --- |
| 2,200 | Loose | 20 | **53** | 10 | **15** |
| 8,800 | Loose | 77 | **163** | 42 | 43 |
| 26,400 | Packed | 208 | 132 | 113 | 46 |

**We had counted multiplications, and expected a twelfth.** But packs multiply for 24 queries in twice the time that it takes to read them, and a lone search must still read everything once. So it gains 1.6 times,
and eight at once 2.5 times, beside the round of records, which no longer covers the lists. "Two passes" is true of the multiplying only. With two packs in a pile, the cost of each call to the kernel probably counts too. At ten million there are four, and [it did](one-share-at-the-peak.md#the-indexs-scan).

Loose piles lose, and bands four times as wide gained only a third. So we raised the threshold from 576 stripes to 13,824, where each pile fills a pack. That is about 1.2 million texts. Below it, fewer piles with fewer hands,
or packs of fewer rows, would be the things to try.

## Whole searches

The command asked a large library of 40 servers 30 questions, of 3 to 7 words or a phrase, once with each program. Texts were synthetic, slots a 16th of the usual size, and the threshold 576 stripes.
So what is sent is as for 16 times the texts, and the servers' time is mostly that of messages. All nodes shared 4 busy cores. No word was left out.

| Texts | Stripes | Sent before, MB | By hands | All servers' time before, s | By hands | Of the earlier first ten | Cut short before | By hands |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 5,000 | 584 | 0.62 | 0.24 | 1.0 | 1.1 | 99.7% | 1 | 1 |
| 10,000 | 1,160 | 0.98 | 0.32 | 1.5 | 1.8 | 98% | 3 | 8 |
| 20,000 | 2,280 | 1.59 | 0.47 | 2.8 | 2.4 | 94% | 12 | **21** |

The last columns are the price: a list ends at its first missed block. Three hands for each stripe, or an assignment that passes over the rest of a broken list, would win some back.

**At ten million, by calculation alone,** 178 GB are dealt and 2 GB are not. A search multiplies 430 GB, or 4.3 plain reads in place of 64, and its two rounds send 1.5 MB in place of 6.2, beside the closing look-up.
The aims were 2 reads and 1.3 MB. They need the smaller index.


## What is left

Only this step of the design is built. At ten million the index is still 18 KB a text, and is still made anew for a purge.

- **Texts in records, and lists of runs in place of the filters,** were not begun. They would bring the dealt blocks from 178 to about 53 GB (calculated). Records then grow to 33 GB and must be dealt, in a region of their own. By the table
  above that wants three hands for each, or a cursor that takes a missed record up on the next page. A small library has no round of records yet, and a record must keep a text's other readings.
- A server still scans and holds all blocks itself. `PileScan` takes any width, and so would serve a worker's slice as it is, but the pool feeds only documents and wide rows.
- For each round a device copies the keys of all blocks, and the page posts them to its secret half for each set. At ten million that is 22 MB each time (calculated), and was not timed.
- While a main part is replaced, both lie in the region, and a search costs twice as much.
