# Ten million documents, whole

**At the peak with 6 servers paused, every read was served, in 570 / 1,053 ms by name, and a third of the searches were refused.** The target was 400 / 600, with nothing refused.
Half of the peak was carried whole, at 396 / 698. No read was wrong and no write was lost. Waits are median / p99 in ms.

## The questions

One machine cannot hold 40 shares of 24 GB, so these took many.

1. With the index and the long documents, are 600 reads, 60 searches and 10 writes a second carried with 6 servers paused? What do caseworkers wait, by name, from a search's result, for a long document and on a new device?
2. Where does that time go, and what is full first: workers' scans, servers' messages, or relays?
3. What does an import of 1,000 documents a second cost readers at half of that peak?
4. How fast do six wiped servers rebuild under the load, and what do 12 slow ones cost?

It took three sittings. [The first two](#the-first-two-sittings) did not carry half of the peak.

## The third sitting

Before it, each kind of query got [its own places](../decisions/places-for-each-kind.md), and the index's scan and the workers' loading [became quicker](../decisions/one-share-at-the-peak.md). That added a question: do the servers' links carry the peak with 6 paused?

The build was `add1c2a3`, and the library as [below](#the-first-two-sittings), without long uploads or classes above 16 slots. Each share had a server of 8 cores and 4 workers of 4, in 3 slices. So workers had 640 cores, **and the servers' 320 scanned the index besides,**
which is more than the 640 that we had allowed. There were 72 relays of 2 cores. All were virtual Zen 4s. Shares 0 to 5 were paused, whatever their speed. Every server answered plain reads 44 s after its start, and 95% of the workers had everything after 135.

    bench/caseworkers-tables show bench/results/ten-million-add1c2a3

### How long it took, and the limit

One run at each load, of 38 and 40 s. The peak is 575 plain and 25 long reads, 60 searches and 10 writes a second.

| On the line (reads with 6 paused, at the peak) | Half, healthy | Half, 6 paused | The peak, healthy | **The peak, 6 paused** | The target | The limit |
| --- | --- | --- | --- | --- | --- | --- |
| By name (375) | 317 / 554 | 396 / 698 | 379 / 591 | **570 / 1,053** | 400 / 600 | 207 |
| From a search's result (304) | 224 / 376 | 288 / 619 | 298 / 486 | **419 / 966** | 280 / 400 | 137 |
| 16 slots (116) | 2,348 / 3,479 | 2,722 / 3,511 | 2,868 / 3,856 | **3,483 / 4,417** | A p99 of 4,000 | |
| A search's rounds (74) | 1,690 / 2,062 | 2,364 / 3,038 | 3,427 | **3,504** | 1,000 / 2,000 | |
| The same beside the relays (952) | 649 / 907 | 1,345 / 2,065 | 2,259 | 2,638 | | |
| Searches refused, of both | 0 | 0 | 9% | **35%** | 0 | |
| A new device's first document, at 25/10 (6) | 1,854 / 1,870 | 1,913 / 1,976 | 1,874 / 2,320 | **2,076 / 2,240** | 3,000 | |

The limit is a plain download on the line (54), a round trip to the servers (40), a plain read of a worker's documents at the 90th percentile (37), and decoding (6). By name it has a look-up's two round trips too (70). At the peak a look-up took 130 while all were up, where its aim was 110.

| The peak, 6 paused: the typical retrieval / the slowest 1% | | Half of the servers | 90% | The last | A second round trip |
| --- | --- | --- | --- | --- | --- |
| A look-up | Until the relay has it | 62 / 106 | 89 / 161 | 113 / 240 | 0% |
| A plain read | At the server and its workers | 99 / 167 | 155 / 288 | 230 / 556 | |
| | Until the relay has it | 154 / 246 | 219 / 389 | 319 / 729 | 13% |
| A range | Until the relay has it | 1,360 / 1,551 | 1,792 / 1,992 | 2,060 / 3,030 | 14% |
| A search's set, by hands | At the server | 480 / 918 | 1,008 / 1,412 | 1,216 / 1,750 | |
| | Until the relay has it | 543 / 984 | 1,266 / 1,839 | 1,650 / 2,724 | 8% |

| Cores of the median machine | Scanning | The node's other threads | The system and the tunnel | Taken by the host (the worst) | Idle | The disk was busy |
| --- | --- | --- | --- | --- | --- | --- |
| A server, of 8 | 3.2 | 2.0 | 1.3 | 0.2 (2.5) | 1.3 | 1% |
| A worker, of 4 | 3.4 | 0.2 | 0.2 | 0.1 (0.4) | 0 | |
| A relay, of 2 | | 0.3 | 0.7 | 0.1 (1.1) | 0.9 | |

**The last were servers with full links or robbed cores.** The median one sent 220 MB/s and received 132, where a tunnel carries little more. Healthy it was 123 and 68. At the p99 a worker's part spent 226 ms on its way to its own server.
Four servers gave 61% of the last answers, and had lost 0.6 to 2.5 cores to their hosts.

### An import, a rebuild, and a run that failed

| At half of the peak | By name, on the line | Its control | Refused |
| --- | --- | --- | --- |
| An import of 1,000 documents a second, of which 806 were stored a second | 299 / 460 | 317 / 554, healthy | 0 |
| The same, from a search's result, whose hint it often outdates | 305 / 510 | 224 / 376 | 0 |
| Six servers start again empty, and rebuild at **47 to 49 MB/s each** for the 42 s that we watched | 338 / 526 | 396 / 698, with those six paused | 0 |

The aim for the rebuild was 60 at the whole peak. The controls are from some minutes earlier.

**The peak once more, with `traffic_price = 1` and freshly started relays, collapsed.** Reads by name took 3,568 on the line, and a tenth were refused. Dearer sums saved no bytes, since 29% of the reads then took a second round trip.
One more server lost up to 4.8 cores to its host in that run, and sent next to nothing for 10 s. So we cannot tell the price's part from that server's.
**The checker found 39 violations in that run:** reads that were refused as an outage, "only 33 of 40", when 6 were declared down. The silent seventh probably made that true, but nothing in the history shows it. The sitting's 82,186 operations had no other violation.

### What stands in the way

| What we saw | So |
| --- | --- |
| With 6 down a server must send 149 MB/s at the least, and did send 220 | It needs a link of 10 Gbit/s, which these machines do not have |
| The index's scan falls behind on the slowest tenth of the servers, even while all are up | Give servers more than 8 cores, which we could not rent, or move the index to workers |
| Even those servers had 0.7 of a core idle | We did not find out why. It would give that scan a quarter more |
| A search sends 2.4 MB, which is a second on the line | Its aim was 1.3 |

## The first two sittings

A share had 4.42 GB of documents, 3.76 of index, which is 9 KB a document, and 15.49 of long documents. The classes above 16 slots were left out, for lack of disk, and so were long uploads. [The trial's guide](../../docs/trial.md#a-library-of-ten-million) says what in such a library is noise.
Servers and workers were 40 ms from everybody else. All machines were virtual, and their own cores carried their traffic through tunnels.

| | Build | Processors | For each share | Relays | Runs |
| --- | --- | --- | --- | --- | --- |
| First | `d0294f2f`, tagged `archive/ten-million-first` | Zen 5 | A server of 8 cores, and a worker of 8 | 80 × 2 cores | The peak, for 70 s |
| Second | `2fda12d8`, tagged `archive/ten-million-second` | Zen 4 | A server of 8 cores that scans on 4, and two workers of 6 | 72 × 2 | Half of it for 36 s, and a light load for 24 s |

Either way 640 cores scanned. For the second we had asked twice, in the hope of Zen 5. **The six that it paused were the six slowest to load,** which flatters it. And the host took 0.7 to 1.3 cores from the median server.

    bench/caseworkers-tables show bench/results/ten-million-d0294f2f
    bench/caseworkers-tables show bench/results/ten-million-2fda12d8

### The light load: 150 reads, 2.5 long reads, 6 searches and 2 writes a second

Nothing was refused. The samples on the lines are so small that their p99 is their slowest read. Waits are in ms.

| Median / p99 (reads) | Healthy | 6 paused | The target, at the peak | The limit, 6 paused |
| --- | --- | --- | --- | --- |
| By name, on the 100/20 line | 357 / 624 (30) | **448 / 1,234** (45) | 400 / 600 | 225 |
| By name, beside the relays | 283 / 550 (844) | 360 / 607 (1,085) | | |
| From a search's result, on the line | 266 / 448 (31) | 334 / 493 (40) | 280 / 400 | 160 |
| 16 slots, on the line | 2,466 / 2,543 (4) | 3,120 / 4,113 (8) | A p99 of 4,000 | |
| A search's rounds, on the line | 2,603 / 3,254 (5) | 2,860 / 3,133 (5) | 1,000 / 2,000 | |
| The same, beside the relays | 1,154 / 2,558 (28) | 1,289 / 2,208 (51) | | |
| A new device's first document, at 25/10 | 2,087 / 2,121 (2) | 2,128 / 2,574 (3) | 3,000 | |

The limit is a plain download on the line (54 to 59), a round trip to the servers (40), a plain read of a worker's documents on the machine at the 90th percentile (55), and decoding (7). By name it has a look-up's two round trips too (70).
The look-up took 110 ms on the line while all were up, which was its aim, and 126 over the whole run. Both are means.

| 6 paused: the typical retrieval / the slowest 1% | | Half of the servers | 90% | The last | A second round trip |
| --- | --- | --- | --- | --- | --- |
| A look-up | At the server | 5 / 11 | 12 / 20 | 19 / 46 | |
| | Until the relay has it | 52 / 110 | 62 / 160 | 71 / 166 | 0% |
| A plain read | At the server and its workers | 89 / 103 | 137 / 178 | 190 / 320 | |
| | Until the relay has it | 145 / 250 | 199 / 283 | 255 / 387 | 3% |
| A range | At the server and its workers | 1,158 / 1,351 | 1,547 / 1,967 | 1,952 / 3,033 | |
| | Until the relay has it | 1,242 / 1,494 | 1,647 / 2,086 | 2,035 / 3,097 | 17% |
| A search's set, by hands | At the server | 232 / 298 | 340 / 418 | 449 / 863 | |
| | Until the relay has it | 294 / 593 | 421 / 855 | 523 / 1,008 | 31% |

| Cores of the median machine, 6 paused | Scanning | The node's other threads | The system and the tunnel | Taken by the host | Idle | The disk was busy |
| --- | --- | --- | --- | --- | --- | --- |
| A server, of 8 | 2.3 | 0.7 | 0.8 | 0.8 | 3.2 | 1% |
| A worker, of 6 | 5.5 | 0.1 | 0.2 | 0.1 | 0 | |
| A relay, of 2 | | 0.1 | 0.4 | 0.1 | 1.3 | |

**The last were slower machines.** Four servers gave 63% of the last answers. Their scans took 109 to 220 ms where the median took 89, and three had lost over 2 cores to their hosts.
A scan uses every core that it is given at any load, since it goes round for whoever waits. So a full worker does not show that it is at its capacity.

### The peak, in the first sitting

It jammed within a second, with all 40 up, and 86% of 46,650 operations failed. At one server that had all its cores:

| Second | From the relay's call until the server began it | A look-up at the server | A plain read at the server |
| --- | --- | --- | --- |
| 0.4 | 37 | 4 | 100 |
| 1.0 | 181 | 7 | 377 |
| 2.0 | 471 | 573 | 851 |

Everything that passed through the server's two threads for messages slowed together, while it had 1.5 cores idle. We take those threads to have been full, though they showed only 1.3 cores, and did not profile them there.
A server is asked 2,200 times a second, where 400,000 documents ask it 600 times. In a profile on one machine, with as many stripes, finding a long read's pieces and checking its sums came to about a core at the peak.
Readers then sent everything again, and that filled the generators too. So the run says nothing of the capacity.

**Two of the six paused servers were still silent three minutes after they had resumed.** Samples of one's stack showed why. While it lacked a piece, every request for its status walked all 58,000 wide pieces under the inventory's lock, and every relay and peer keeps asking.

[Both were changed](../decisions/long-documents-on-workers.md#what-we-got-wrong) for the second sitting. There the servers that had been paused answered in the next run. Whether the threads now suffice at the peak is not known.

### Half of the peak, in the second sitting

52% of 12,074 operations were refused. At one server:

| Second | A search's set | A plain read's scan | Its wait for a place |
| --- | --- | --- | --- |
| 0 | 244 | 96 | 0 |
| 1 | 488 | 99 | 0 |
| 2 | 1,198 | 136 | 0 |
| 3 | 783 | 457 | 522 |

The index's scan fell behind first. It had 2.4 cores: four threads, less the host's part, and less the rests that a scan takes when it has fewer threads than cores. That setting was our mistake.
Searches were then late, so readers sent them again: 300 sets a second, where 180 were due. **They share the server's places with plain reads, and took them all.**

### What stood in the way

1. Searches need places of their own, at servers and relays, and an overload of them must be shed without hedges. Long reads likewise: 147 were neither served nor refused within 30 s.
2. The index is scanned by the server, beside its messages. On workers it would share their 12 cores.
3. Searches and ranges buy spare sums as plain reads do: 170 to 195 sums where 68 decode. At half of the peak a server sent 140 MB/s, which is near what a tunnel carries.
4. A server's restart loads its workers afresh: about 70 s until the median one answers plain reads, and 4 to 6 minutes for all. Part of that was [a fault that is mended](../decisions/long-documents-on-workers.md#what-we-got-wrong), and not timed since.
5. A search costs its device about 100 ms of a core, to find its blocks among 1.4 million.

### The check

The histories of the second sitting's two runs, taken together, have 15,942 operations, and no violation but those 147. The first sitting's have 21,137 reads that stalled and 6,454 that were refused with too few servers down to excuse it. Neither has a wrong, stale or unexplained read.

### What we got wrong

- We rehearsed with 9,000 documents, which showed that the bench worked and nothing of what grows. A server with the real number of stripes, and small slots, takes 20 s to make, and would have shown the cost of the ranges.
- We began with the peak. A light load first would have given a table, and the first sitting's machines were the better ones.
- The bench waits for every worker, so the slowest machine set the price of each sitting.
