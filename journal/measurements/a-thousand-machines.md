# A thousand machines

**Only 500 could be had.** On those, with 6 shares down at the peak, a caseworker waited **245 / 413 ms,** which is 1.7 and 2.9 times the limit. The aim was 180 / 250. They carried 850 reads a second with 6 down, where the aim was 3,000.
No read was wrong, no write was lost, and no read was refused for a fault until the power was cut. Waits are median / p99 in ms.

## The questions

One machine holds neither 40 shards of 4.4 GB nor 840 workers that differ in speed, so these take many.

1. With the first tenant's 400,000 full documents on 21 one-core workers a share, what does a caseworker wait at the peak with 6 shares down? Is that within 30 ms of what 20,000 documents take without workers?
2. Where does that time go? A read then waits for 16 workers in each of 32 to 34 shares. Is it better to ask spare workers at once, or when one is late?
3. What is the highest rate, and what is full first?
4. Is any read refused, or anything wrong or lost, when 6 shares and a twentieth of the workers are lost, when it is partitioned, and when its power is cut?

We asked for 1,000 machines, and more than 500 were refused. So a share gets 10 workers of two cores, in 8 slices, which are about as many cores.

## The sitting

40 servers of 6 cores had 400 workers of 2, and were 40 ms from 43 relays of 3, a librarian and 16 generators. All were virtual Zen 4s, whose own cores carried their traffic through tunnels.
The build was `be771327`, tagged `archive/worker-knobs`: it lets rules take turns by the clock. Its usual rules are those of `d5d8acfe`. It took 496 core-hours.

    bench/caseworkers-tables show bench/results/wide-be771327

## How long it took, and the limit

One run, `w`. One of its 7 machines with lines was starved, and is counted. Without that the p99 with 6 paused is 373.

| On the 100/20 line | Reads | The wait | The limit | Times the limit | Beside the relays | MB a read |
| --- | --- | --- | --- | --- | --- | --- |
| Healthy | 685 | 209 / 360 | 140 | 1.5 / 2.6 | 158 / 271 | 2.7 |
| The 5 s after 6 fall silent | 236 | 236 / 597 | | | 189 / 527 | 4.6 |
| **6 paused** | 1,072 | **245 / 413** | 141 | 1.7 / 2.9 | 195 / 336 | 4.1 |

The limit is the quickest plain download on the line (68), the round trip to the servers (40), a plain read of a part on a share's slowest worker, at the 90th percentile of shares (27), and decoding (6).
The download was timed on the starved machine, and is 55 elsewhere, which would make the limit 128. On other machines, 20,000 documents without workers [took 149 / 301](where-the-time-goes.md#with-spares-that-are-priced), so this is about 100 ms more, and not 30.

## By phase, with 6 paused

| The typical retrieval / the slowest 1% | Half | 90% | The last |
| --- | --- | --- | --- |
| Of a share's 8 workers: the scan | **46** / 63 | | 61 / 103 |
| Their wire, there and back | 3 / 30 | | 8 / 50 |
| Until the server has the part | 51 / 75 | | 66 / 122 |
| Of the servers: waiting for the snapshot, or a place | 0 / 0 | 0 / 1 | 1 / 10 |
| At the server and its workers | 66 / 80 | 85 / 109 | 109 / 182 |
| On the wire, there and back | 44 / 83 | 50 / 98 | 69 / 141 |
| Until the relay has the answer | 112 / 155 | 134 / 181 | **169 / 289** |

The long tail is 35 ms, and 3% took a second round trip. Joining the parts and checking them takes 1 ms.

| Cores of the median machine | Scanning | The node's other threads | The system and the tunnel | Taken by the host (the worst) | Idle | The disk was busy |
| --- | --- | --- | --- | --- | --- | --- |
| A worker, of 2 | 1.63 | 0.12 | 0.14 | 0.09 (0.6) | 0 | |
| A server, of 6 | | 1.0 | 1.2 | 0.4 (3.5) | 3.2 | 1% |
| A relay, of 3 | | 0.24 | 0.48 | 0.13 (1.5) | 2.0 | |

**The last were servers that their hosts robbed.** Four gave 62% of the last answers, and three of those had lost 1.7 to 3.5 cores. A server with workers computes little, but each read wakes it about twenty times.

**The largest cause is the workers' scan.** It took 46 ms, where a plain read of the part takes 19 and multiplying it about 16. Workers scan batches of about 22, and at that size the kernel waited for memory and multiplied in turn.
[That is mended](../decisions/packed-kernel.md#fetching-in-two-steps): a pass at such batches takes 0.55 to 0.75 of the time.

## Spare workers do not pay

Six rules took turns of 3 s within one run, `k`, with 6 paused and readers beside the relays. Each has about 4,300 reads.

| A server asks | The relays' price | Median / p99 | In each turn, the p99 |
| --- | --- | --- | --- |
| **8 workers, and another after twice the usual wait and 25 ms** | 0.25 | **209 / 394** | 381, 442, 389 |
| 8, and another after 1.3 times and 8 ms | 0.25 | 218 / 409 | 407, 414, 409 |
| 9 at once | 0.25 | 224 / 480 | 497, 504, 385, 494 |
| All 10 | 0.25 | 236 / 455 | 406, 584, 428 |
| All 10 | 0.1 | 249 / 506 | 605, 489, 452 |
| All 10 | 0.5 | 228 / 468 | 410, 538, 419 |

We expected the opposite, since a read waits for about 270 workers. But the slowest of 8 costs only 15 ms. Each further worker makes every batch an eighth larger, and sends its part through the server's tunnel, which is where the tail is. The rule stays.

## The highest rate

One run each, in steps of 4 s, with readers beside the relays.

| Answered a second (their wait) | Offered 900 | 1,200 | 1,500 | 1,800 | MB a read at 1,200 |
| --- | --- | --- | --- | --- | --- |
| 6 paused | 782 (547 / 991) | 832 | 868 | 782 | 6.4 |
| 6 paused, with sums 12 times as dear | 759 (530 / 1,000) | 993 | 963 | 884 | 4.9 |
| Healthy, with those dear sums | | 1,109 (350 / 590) | 1,287 | 1,338 | 2.3 |

With 6 paused the servers' tunnels were probably full first: at 850 reads each carried 160 MB/s out, and as much in from its workers, on one thread. Relays made that worse by buying six sums, to do without the slowest servers.
Healthy, the tunnels carried about 100 MB/s each way, and we take the workers to have been the limit. At 3,000 a second a server would send at least 260 MB/s with 6 down, so such machines cannot show that rate.

## Faults, at the peak

One run of 235 s, `f`, with readers beside the relays, and then `g`. The waits are those of the worst 3 s.

| Second | Fault | Reads refused | Their wait | Writes that failed |
| --- | --- | --- | --- | --- |
| 7 | 6 servers and 20 other shares' workers are killed | 0 | 207 / 391 | 0 |
| 28 | They start again, and load their workers for about 40 s | 0 | 244 / 400 | 0 |
| 96 | 6 other servers, 10 of 43 relays and 20 workers are cut off | 0 | 1,541 / 3,843, and normal after 15 s | 0 |
| 118 | That is healed | 0 | 399 / 935 | 0 |
| 141 | Every server, every worker and the librarian lose power | All, within 4.3 s | | All, from 3 s before |
| Later | They start again. 37 servers serve after 20 s, and all after 52 | 0 | About 150 / 290 | 0 |

The checker took all 301,808 operations of the sitting as one history, with the faults declared to within 3.5 s. It found no violation, and no unexplained read.

**The library did not come back within the run,** because the power cut took two files that the bench had written without syncing: its copy of each node's settings, and its list of processes. We wrote those again by hand, five minutes later. The nodes' own files were whole.
So no load met the servers while they loaded after the cut.

**One fault of the product showed.** After a server had been paused for over a minute, its workers came back empty within 70 ms of one another. The first was given the parts of all that were not back yet, up to 7, and kept them until everything had loaded.
That server took 40 s to serve again. A second part that is not yet loaded is now taken back as soon as it is not needed.

## What stands in the way

| What we saw | So |
| --- | --- |
| Every sum crosses a server's link twice, and a tunnel carries about 320 MB/s in all | A real link of 10 Gbit/s would carry 3,000 reads. We have not seen that |
| More servers are robbed than the two that can be spared, and no worker stands in for its server | Workers could answer relays themselves, but they would then need the server's keys |
| When a quarter of the relays are cut off with 6 servers, their readers' hedges overload the rest for some seconds | It was within the promises. Hedges have [since been bounded](../decisions/places-for-each-kind.md), and this was not run again |
