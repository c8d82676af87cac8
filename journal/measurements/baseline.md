# The baseline, and what came after

> **Figures of an earlier design,** from before [sums of several widths](../decisions/sums.md) and
> [the plane kernel](../decisions/scan-planes.md). [The capacity guide](../../docs/capacity.md) has the newest.
> The newest commit compared here is `4b024ca`.

The tag `baseline` is `2b58c4e`: a plain query vector (7 lanes, 1 axis), straight from reader to servers, back-to-back
passes, the plain kernel. "New" is `b72b678`: factored queries, a relay, a circular scan.

    bench/sweep baseline 20 50 75 100 125 150 --seconds 9 --checkout ../baseline
    bench/sweep new 20 50 75 100 125 150 --seconds 9

Measured on an otherwise idle 32-core EPYC (Zen 3), which runs all 40 servers and the load. It has no GFNI, so both
versions use the AVX2 kernel, and Strassen's and Winograd's tricks play no part. 20,000 documents, Zipf reads from 60,000
clients, 10 writes/s. The versions ran alternately, three times each; every run is in
`bench/results/wait-against-load-zen3.csv`. The checkers found no violation, but they then excused refusals for overload.

![Wait against load](../../docs/images/wait-against-load.png)

| Sizes | Rate | Baseline p50 | New p50 | Baseline p99 | New p99 | Baseline CPU ms a get | New CPU ms a get |
| --- | --- | --- | --- | --- | --- | --- | --- |
| full (5 GB) | 20 | 401, 341, 359 | 204, 226, 207 | 648, 504, 553 | 316, 389, 307 | 1473, 1453, 1525 | 1428, 1373, 1348 |
| full | 50 | 960, 739, 692 | 329, 382, 343 | 1658, 982, 928 | 464, 553, 569 | 596, 650, 673 | 641, 659, 638 |
| full | 75 | 1574, 1515, 2334 | 512, 540, 477 | 2829, 2197, 3365 | 801, 1206, 952 | 454, 435, 445 | 442, 440, 421 |
| full | 100 | 2845, 2954, 2412 | 1033, 762, 737 | ✗, ✗, 3319 | ✗, 1108, 995 | 401, 374, 352 | 328, 324, 333 |
| full | 125 | –, –, 3833 | –, 1245, 1325 | –, –, ✗ | –, ✗, ✗ | –, –, 439 | –, 288, 284 |
| mixed | 100 | 814, 748, 693 | 290, 266, 221 | 1695, 1085, 957 | 427, 897, 365 | 328, 328, 340 | 307, 322, 331 |
| mixed | 175 | 3035, 3492, 2975 | 757, 533, 413 | ✗, ✗, ✗ | 1141, 872, 829 | 251, 319, 258 | 178, 182, 191 |

Waits are in ms. ✗: over 1% were refused. –: not run, as a sweep ends at its first refusal.

**Highest rate without a refusal, at 5 GB.** Baseline: 75, 75 and 100/s, with a p99 of 2829, 2197 and 3319 ms. New: 75,
100 and 100/s, with 801, 1108 and 995 ms. The runs last 9 s (mixed 7 s) and the steps are coarse, so a rate whose wait is
seconds may not hold for minutes.

The wait is a half to a third of the baseline's. Capacity on this machine moved little, since both versions make the
same multiplications with the same kernel. We expected the CPU time of a retrieval to fall too. Below capacity it does
not: both scan whenever anyone waits, so it is just 32 cores divided by the rate ([scan-schedule.md](../decisions/scan-schedule.md)).

## At `4b024ca`

`4b024ca` against the baseline, alternately, three times each on the same arrivals and on the same kind of machine: 12 s at
each rate, full sizes, every run. The checkers again found no violation.

    lanternfold-trial run --documents 20000 --sizes full --dir lib --rate R --writes 10 --seconds 12 --seed 4R

| Rate | Baseline p50 | Its p50 | Baseline p99 | Its p99 | Baseline CPU ms a get | Its CPU ms a get |
| --- | --- | --- | --- | --- | --- | --- |
| 20 | 474, 306, 355 | 265, 190, 229 | 625, 512, 503 | 425, 359, 344 | 1619, 1584, 1605 | 1527, 1474, 1523 |
| 50 | 1092, 888, 895 | 430, 340, 428 | 1528, 1468, 1424 | 616, 544, 842 | 613, 609, 613 | 601, 601, 603 |
| 75 | 2375, 1271, 1876 | 656, 548, 628 | ✗, 1706, 3165 | 1168, 945, 1509 | 453, 436, 441 | 430, 432, 430 |

The baseline refused 13 of 1,015 in its first run at 75/s, and `4b024ca` nothing.

## In between

`2985623` against the baseline, alternately, on the same kind of machine: 12 s at each rate, full sizes, every run. The
host was crowded during the first pair.

| Rate | Baseline p50 | Its p50 | Baseline p99 | Its p99 | Baseline CPU ms a get | Its CPU ms a get |
| --- | --- | --- | --- | --- | --- | --- |
| 50 | 1126, 722, 592 | 503, 373, 350 | 1656, 1195, 870 | 961, 565, 484 | 610, 675, 692 | 630, 601, 618 |
| 75 | 2581, 1491, 1745 | 971, 625, 520 | 3730, 2672, 2301 | ✗, 884, 1010 | 441, 448, 440 | 406, 419, 431 |

In the crowded run at 75/s it refused 18 of 1,082 requests, where the baseline refused none and let its
readers wait 3.7 s.

Not measured: this comparison on an idle machine with GFNI.
