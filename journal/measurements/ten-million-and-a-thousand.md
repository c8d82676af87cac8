# Ten million documents, and a thousand machines

## The questions that need many machines

One machine holds neither library: 40 shards of either take about 180 GB of memory, and the peak takes over 300 cores.

1. Do ten million documents of real sizes carry 600 reads and 10 writes a second with 6 shares down, with a p99 under 500 ms on a caseworker's line? On how many cores?
   The smallest cluster for that is the one of [the earlier figures](the-peak-with-six-down.md), 40 servers of 8 cores. Its relays' 64 cores go on 32 machines and not 16, since we suspected their tunnels.
2. What does this version wait with the first tenant's 400,000 documents, on the same machines?
3. With those 100 GB on as near to 1,000 machines as can be had, most of them workers of one core, is the p99 at the peak under 160 ms? Is no read refused through the loss of 6 shares, a partition and a power cut, and do writes go on?
   Workers have never run across machines, so one share of the first cluster tries them first.
4. Added after the first cluster, whose 320 cores did not carry ten million: do workers carry them?

**The first target was missed on 320 cores. The third and fourth questions have no answer,** since we lost that cluster with its results.

All figures are of `7818ce40`, with the trial's `--hinted` and `--sizes scanned` added. Later commits changed the directory, repair and overload, and were not measured. The machines were virtual Zen 5s, with the servers 40 ms from the relays, and
their traffic went through tunnels on their own cores. Waits are median / p99 in ms. `bench/caseworkers-tables show bench/results/peak-7818ce40` prints them all.

## Making ten million

Real texts would have had every server compress about 140 GB twice, only to store what it cannot tell from noise. So each document is noise of its stored length: a third of a text's, or all of a PDF's.
About 428,000 PDFs are longer than a slot, by their distribution, and each is only a stub of 100 bytes. Names are short, and there is no index of the text. Uploads have the same sizes.
The plan took 14 processor-minutes, and each server made its 4,449 MiB in 94 to 126 s.

## Ten million on 320 cores

One run at each rate. The crowd, 94% of the reads, is beside the relays and reads by name. The others are on a line of 100/20 Mbit/s and 30 ms, and read once in 25 or 33 s.

| Reads a second | | By name | By a hint | The crowd | MB into the relays |
| --- | --- | --- | --- | --- | --- |
| 600 | All up | 674 / 954 | 493 / 763 | 544 / 841 | 3.5 |
| 600 | 6 paused | **5,041 / refused** | 3,023 / refused | 4,971 / refused | 4.9 |
| 450 | All up | 506 / 688 | 346 / 573 | 373 / 735 | 2.2 |
| 450 | 6 paused | 617 / 850 | 461 / 728 | 492 / 759 | 4.9 |

At 600, **1,936 of 38,827 reads were refused** for overload, and some that succeeded took over 11 s. At 450 none was. Of 60,335 operations none was wrong, and no upload was refused.

| | The limit | Measured, at 450 with all up |
| --- | --- | --- |
| A look-up | 70 ms: the line, and a round trip to the servers | 162 |
| The retrieval | About 200: 104 with no scan, and 92 to read the shard on eight cores | 353 |

- **The bottleneck is the servers' cores.** The two that we watched were 7.5 of 8 busy, and relays used half of theirs. The capacity guide's rule puts this shard's edge at 320 cores or so, before any look-ups.
  In one sample at 450 a second, the scan's threads had 5.1 of the 6.6 cores that a server used. With 400,000 documents they had 6.7 of 7.0.
  The rest was spread over many threads of the runtime. We suspect the look-ups and the directory's upkeep, and have no profile. That is the first thing to try.
- **A look-up costs about 160 ms** even without overload. So by name, 500 ms leaves the scan about 230 at the p99, which takes more slices. We had guessed that a plain read would cost little more than at 400,000.

## 400,000 documents on the same machines

| Run | On the line, all up | 6 paused | The crowd, 6 paused | MB |
| --- | --- | --- | --- | --- |
| 1 | 298 / 393 | 332 / 486 | 288 / 513 | 3.6 |
| 2 | 329 / 448 | 428 / 820 | 370 / 766 | 4.6 |
| 3 | 337 / 491 | 366 / 671 | 312 / 672 | 4.0 |
| 30 s, with one share on workers | 298 / 375 | 418 / 598 | 361 / 539 | 3.9 |

Of 136,928 operations none was wrong or refused. A run has about 600 reads on the line, so the crowd's p99 is the steadier one.

With 16 relays the p99s on the line were 2,269, 593 and 1,136. The waits of seconds are gone, which fits our suspicion of the tunnels. But the commit and the machines changed too, so it is no proof.
**The target of 300 / 400 is still missed.** The limit is about 200, and the servers, which are at their edge, add the rest.

## One share on workers

One server was given 22 machines of one core, in 16 slices. They took over 19 s after it read the list. With 6 paused it received 72 MB/s and sent 85. Each worker sent 2 to 4, and was 0.9 busy.
The server itself used 0.9 cores, and its machine 2.4, of which the tunnel's process had 0.67. So four cores are enough for it. We did not record that share's own waits.

## The wide run, which gave nothing

1. A first cluster had processors without GFNI or AVX-512, which could not have carried the peak. We gave it back at 246 machines, with no run. It cost 44 core-hours.
2. On the next, more than 500 machines were refused. Two runs that we had queued began before the servers had made the library, and were void.
3. With 500 machines, 414 of them workers, all 40 servers listed their 10 or 11 as loading or serving. We began two runs of ten million.
   Our own control was then interrupted for 14 minutes. The machine time ran out, and the cluster was closed **before we had fetched or seen any result.** The run with faults never began.

The three clusters took 199, 44 and 283 core-hours. Next time, queue every step to the end, fetch after each run, and ask for the largest size first. Adding 414 machines cost about 100 core-hours by itself.

On paper, 160 ms is unlikely on such machines at any width. A 16th of the shard is like a library of 25,000 documents, and 20,000 [had a p99 of 323 to 426](the-peak-with-six-down.md) with 6 paused, with no hop to a worker.
