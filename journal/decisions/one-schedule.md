# One schedule for all of a server's work

## The problem

Scan threads run at nice 10, so that messages go first. Everything else ran at 0, uncounted: the ranges of long reads, rebuilding, giving out pieces, coding the directory, and checkpoints.
So plain reads, which are the main job, had the lowest priority in a server. One credential with four long reads going, six servers that returned empty, or a bulk upload each had reads refused.

## What was built

| Part | How |
| --- | --- |
| Chores | A circle in which each job has a unit to itself. Each kind has [a weight](../../crates/server/src/work.rs) beside the documents' 1. Fair queueing makes that both its floor and its ceiling, and gives it every idle thread |
| Messages are charged | Most of a range or a piece is cipher, copies and system calls, on threads that the scanner does not have. A chore declares them, at 1 ns a byte and 0.13 ms a call. Neither figure was tuned |
| Accounts are in processor time | In wall time, a declared cost would shrink on a machine with neighbours |
| Long computations | A checkpoint takes seconds, and would stop a scan of one thread. It runs on threads apart at the scan's priority, and its time is charged afterwards. Those threads are no longer the disk's |
| Commits are prompt | While they are within their share they run at once, at the messages' priority. Beyond it they queue as chores, so commits grow larger and fewer |
| Repair hurries only when it is needed | A server that turns queries away asks the others whether 32 are whole. `GetPiece` says whether it can wait |
| A range costs its credential | An eighth of a retrieval, and more with thousands of rows. It waits until half of a burst is left, so the same credential's plain reads are not refused |
| Ranges share passes | See below |

No scan thread touches the disk. What chores take while queries wait is added to the turn that a server reports, and what other threads take lengthens its units.

## What it gained

Forty servers shared 2 cores, with 16,000 documents of 64 KiB and 37 reads a second (33 with six down), which was 60% of the capacity. The machine's load was 90 to 250 from other work, and the builds were not for release.
So each case stands beside the controls of its own run, before and after it. Each is one run of 12 to 20 s. Waits are medians in ms. **A server here has a twentieth of a core,** which overstates every cost and every delay.

| Case | Before: control, and case | First version | Second |
| --- | --- | --- | --- |
| One credential keeps four reads of 1,024 slots going | 590 and 539; **3,694, 14% refused** | 520 and 456; 548 | 462 and 484; 475 |
| Six return empty, against six dead | 626 and 494; **85% refused** | 385 and 424; 752 | 464 and 423; 490 |
| A folder of 8,000 files of 8 KB is put, at about 500 a second | 539; **9,329, 47% refused** | 456 and 599; 890 | 484 and 516; 679 |

Neither new version had a read refused. The first had commits at a weight of 1/4, and [helpers that did not back off](#what-we-got-wrong). The one writer did not reach 1,000 uploads a second on its core, with either program.

The price is the rebuild's own speed on servers so weak: each of the six had 28 of its 720 pieces after 20 s, where the earlier program had all and refused its readers. By calculation, a server of eight cores is held by
its pace for peers, 80 MB/s, and not by its share, which allows 100 to 125.

Commits then became prompt. With six down an upload had waited 1,310 to 1,510 ms, and now waits 1,160 to 1,190, where the earlier program took 1,200. With that, and with frames in parts, no read was refused either:

| Case | Control | Case |
| --- | --- | --- |
| The folder is put | 369 and 481 | 611 |
| Six return empty, twice in one library | 366; 430 | 554; 509 |
| The same, while a compiler ran at a better priority on the same cores | 415 and 439 | **2,518** |

So a rebuild costs readers 1.1 to 1.5 times here, and the aim of 1.2 is not surely met. The threads for messages take about 20% of a core more, far beyond what the chores are charged. We suspect the signs of life on connections whose calls wait.
Last, the weight of long reads went from 1/16 to 1/8. That was not measured.

### Long reads that do not end

**In that setting the long reads were refused for overload,** all 21 of them, each after 19 to 32 s. We had looked only at the plain reads, in runs too short to show it.
By calculation a sixteenth of such a scan is 2.5 ranges a second. Four readers keep 32 under way, and a range waits 3 s at most. An eighth is still too little there. It should give 25 a second with a tenth of a core, and 2,000 with eight cores.

A share cannot mend this alone, since the reader sets how many wait. So [it now takes](../../crates/client/src/network/ranges.rs) `Busy` or `TimedOut` for a range as a reason to keep only one under way, and one more for each that comes quickly.
A window that went by delay alone would also have narrowed on a slow line, where nothing is wrong.

In the simulation, servers gave 2.5 ranges a second to four readers of 64 slots, which is 102 s of work. It was not measured on real processes.

| The reader | One relay | Three | None |
| --- | --- | --- | --- |
| Keeps eight under way (slots of 16 KiB) | Refused | Not run | Not run |
| Has the window (16 KiB) | 185 s | 254 s, or refused | Not run |
| Meanwhile its hedges take other ranges than those under way, and a stretch that has got on outlives an overload, within its cap (64 KiB) | 124 s | 160 s | 104 s |

In the last row hedges did so always. Now they do only while the window is narrowed, which keeps all three under 205 s. The cap still ends a long read that gets less than the slowest line's 16 KiB a second.

## Long reads share a pass

All who wait for one range of one class form a circle over its pieces. One leads at a time, and each step adds 16 pieces to the totals of all who lack them. Forty queries that come during one pass take two, by count of the
pieces read. Before, each made its own. The order is that of the roots, and so follows from no document. A query holds one range's totals, which are charged to its account's memory.

A piece is hashed when it is first read after a start. From then on a CRC of it is compared before it is multiplied, so a damaged server is late and not wrong. The cache of 512 MB is gone, and Linux's own takes its place.

| Option | Why not |
| --- | --- |
| Check the totals against fingerprints, as the card does | Whether damage shows then depends on a coefficient being zero. A relay that saw an honest server be late would learn that of a fifth share |
| One circle over all pieces, whatever the range | Every query then ends after the whole class, and beyond 4.4 s all fail together. With a circle for each range, the oldest end first |
| Map the files | A scan thread would wait for the disk |

That did not carry ten million documents. [Another entry](long-reads-at-scale.md) has what does, and why the long classes have a circle for each stripe after all.

## Rebuilding six at once

In the runs above, each of six wiped servers had every stripe's 24 pieces fetched for itself. They are now [fetched once](rebuilding-once.md).

## What we got wrong

- We took the ranges' multiplying for the trouble. In the runs above it was the messages: the scans fell from 64% of a core to 38, the threads for messages rose from 83 to 108, and those that multiplied only from 5 to 9. Weights on computation alone would have mended little.
- Each query that an empty server turned away marked 25 of its pieces as urgent, and those were fetched with no pace at all.
- The first version let fetches queue at busy peers, and had helpers add theirs. Calls then ran out of time half done, and every waiting connection sent ten signs of life a second. Now a helper refuses
  while its own pieces are slow to go out, and its callers back off. The empty servers' questions about who is whole also came too often.
- With every chore on a scan thread, an upload waited three times for such a thread to get a core.
