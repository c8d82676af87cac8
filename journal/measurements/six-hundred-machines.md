# How does it behave on hundreds of machines?

**Target:** 5 GB on 1,000 small machines, at 6,000 retrievals and 10 writes a second for 3 minutes, with 85% of one cell's rate for each server, through the loss of
6 shares, a partition and a power cut. **Missed.** We had 628 machines, and offered **1,800 a second** through the faults. No answer was wrong or stale, but **1,594 of those
324,000 retrievals were refused, and each of them breaks promise 3.** Two faults that would explain nearly all of them are mended, and the run has not been repeated since.

![Rate and waits against machines, and the run second by second](../../docs/images/wide.png)

## What was asked for

We asked for 630 machines, in four batches, and none was refused. We did not ask for 1,000. Machines were meant to start at 100 a minute, but 60 took 148 s and 190 took 434 s.
At that rate a request for 1,000 would have been ended unfinished, and would have cost more than the 400 core-hours that we had. Growing to 630, the runs and their rehearsals took 402.

All figures are measured, once, with 20,000 documents that fill their 256 KiB. The program was `f31a348` with the next commit of this work, by which a starting server asks two cells.
The machines were one-core AMD EPYC virtual machines: 360 with two servers each (18 cells), 212 with a relay each, and 55 load generators. The librarian had eight cores.
Traffic went through tunnels that use the machines' own cores. Each generator's clients shared four catalogs and their connections, so few queries can have been sent ahead.
Afterwards two smaller libraries of the same proportions ran side by side on some of the same machines. `bench/wide` ran it all, and the data are in `bench/results/wide-third-*`.
The histories themselves are too large for the tree.

## Rate and waits

Each step lasted 30 s. The load is given for each 40 server machines, and the entries are the median and the p99 in milliseconds.

| Machines (servers) | 200 a second | 267 | 333 | 200, with 6 shares dead | A write's median, at 200 |
| --- | --- | --- | --- | --- | --- |
| 71 (80) | 245 / 407 | 385 / 845 | 760 / 1,124 | 773 / 1,097 | 1,151 |
| 210 (240) | 271 / 434 | 411 / 744 | 1,092 / 2,981; 28 refused | 667 / 1,036 | 1,193 |
| 628 (720) | 272 / **438** | 518 / 2,255; 1 refused | 960 / 3,294; 452 refused | 706 / 2,467; 12 refused | 1,709 |
| In all, on 628 | **1,800** | 2,400 | 3,000 | 1,800 | |

By the highest step with a p99 under 500 ms, each server did as much among 720 as among 80. By the highest step with no refusal it did 60%. The steps are too coarse to say which side
of 85% the truth lies on, and the smallest library had two cells, not one. In proportion, 6,000 a second takes 2,100 such machines, or 1,260 at the edge of refusing.

## Three minutes of faults, at 1,800 a second

| | Seconds | Retrievals refused | Median / p99, ms | Writes that failed |
| --- | --- | --- | --- | --- |
| Healthy | 30 | 0 of 54,008 | 272 / 438 | 0 of 316 |
| Shares 0 to 5 killed in every cell | 30 | 12 of 54,378 | 706 / 2,467 | 0 of 273 |
| They start again | 30 | 11 of 53,908 | 293 / 2,036 | 0 of 282 |
| 66 machines cut off: two whole cells and 26 relays | 40 | 710 of 72,264 | 218 / 5,672 | 317 of 411 |
| Healed | 12 | 0 of 21,387 | 329 / 1,936 | 9 of 111 |
| 69 machines in random places lose power, and start after 8 s | 13 | 861 of 23,287 | 267 / refused | 114 of 131 |
| Afterwards | 25 | 0 of 44,575 | 288 / 539 | 0 of 247 |

The partition took 10 s to reach every machine and 13 s to lift. Two server machines also had faulty links, which we did not declare.

All 494,616 operations, those of the steps included, were checked as one history: complete, with the faults declared to within 7 s, 50 ms allowed between clocks, and the load declared to be
within capacity. The only violations were the 2,047 refused retrievals, of which 453 were in the two faster steps. Around the partition some retrievals took up to 6.7 s, though a reader should give up by 5 s; we do not know why. Every failed write met a cell with more than 6 servers out.
With replicas, linearizability is not promised and was not checked.

## Each bottleneck that we met

1. **The servers' one core.** At 3,000 a second a server's machine gave 0.29 of its core to the scan, 0.20 to our messages and 0.30 to the kernel and the tunnel, and its host took 0.21.
   [Four-core machines](wide-run.md) did far more with each core. We chose one core to have as many machines as possible.
2. **Being late makes more bytes.** A relay that finds servers late asks the others for narrower sums, which takes processor time at both ends. A retrieval brought 3.0 MB into the relays at 1,800 a second, 4.2 MB at 3,000, and 9.0 MB
   with 6 dead, where 1.6 and 3.2 would decode. Among 80 servers it was 2.6, 3.7 and 8.9. A rehearsal on 188 machines, with fewer relays and [the earlier gathering](../decisions/one-queue.md), refused 29% with 6 dead.
   The 23 refusals around the loss of the shares were for overload. **Not mended.**
3. **A reader's spare relays were neighbours.** Its second, third and later relays followed one another in the roster, and we had listed the relays that were cut off together. All 710 refusals
   of the partition came from 4 of the 55 generators, whose readers had only their first relay outside that stretch. Now a reader's relays lie far apart.
4. **A relay never forgot that a replica had been out.** When its own two cells are short, it takes others in their place. It skipped any that had looked short before, and only calls could have shown otherwise.
   The power cut took 7 and 9 of the same shares from two pairs of cells. Their relays said that only 33 or 31 shares were up, though 14 cells were in order, and as neighbours they confirmed each other's word.
   We infer that those relays had tried every other cell during the earlier faults; a test in the simulation shows the same refusal that way. Now they try such replicas again in turn.
5. **A write needs every cell.** So losing one site of nine stops all writes, and so does a power cut of a tenth of the machines, nearly always. That is promise 4 as designed. The tenant can retire a cell, but nothing does so by itself.
6. **A commit waits for the slowest cell.** Beyond the second of settling, a write took 150 ms among 80 servers, 190 among 240 and 710 among 720, and 1,250 with 6 dead. The librarian kept 2 of its 8 cores busy.

Before the run we also removed [what grew in an idle library](idle-work.md).

## On paper: 4 million documents and 600,000 caseworkers

Everything here is extrapolated. We take ten times the first tenant's peak: 6,000 retrievals and 100 writes a second. Ten times the data at ten times the rate is **a hundred times the scan.**

| | Needs | From |
| --- | --- | --- |
| Servers | 10 slices × 14 replicas: **5,600 servers of eight cores,** or 45,000 cores. Refusals begin at 30,000 | [The capacity guide's](../../docs/capacity.md) rule, and this run's finding that replicas add up |
| Relays | 180 Gbit/s in all while healthy, and 310 with 6 down. At least 600 cores; more, since a retrieval now takes 370 calls | Sums of 1.8 to 4.5 MB, and 205 KB of queries to each of 10 slices |
| Librarian | 8.4 Gbit/s, and 17,000 calls for each commit | 10.5 MB a write |
| Following | With every device open, 1.2 million polls a second, and about 190 Gbit/s of manifests | About 400 bytes a write, with a root for each slice |
| A new device | 45 MB before its first document, and 110 MB more to search | Ten times today's |

**Writes would break first.** At this run's millisecond for each server, a commit takes 5 s, which is more than the librarian waits. A commit changes at most 24 stripes, so even one a second could not replace 45 scattered documents
a second. And all 140 cells must be in order: with 2% of machines down at random, writes stop 0.2% of the time, and the loss of any one site stops them until its cells are retired. The remedies would be to have one server of each cell collect that cell's signed
acknowledgments, and to let a cell that has fallen behind stop speaking for the library without the tenant's help.

Next would be **what every device is sent**: the manifests, and a status of about 1 MB. Third is the price of the scan, for which there are [graphics cards](../../docs/capacity.md), or several smaller libraries, if it may show which one is read.
