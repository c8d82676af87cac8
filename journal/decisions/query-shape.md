# The query's shape, and its route

> **Superseded in part.** Two factors through a relay are still the design, but with 6 lanes where this entry has 3. That doubles the
> queries, and allows [sums of several widths](sums.md). What a reader receives from a relay is about the same.

A query can be a plain vector with a coefficient for each stripe (7 lanes, 1 axis), which grows with the library. Or it can be two
short factors that the server multiplies out (3 lanes, 2 axes). Those grow with the library's square root, but allow fewer lanes,
so each answer is larger. A relay folds the answers into one. Which matters on a reader's link? All
four pairings are settings of one implementation (`up --lanes 7 --axes 1`, `get --direct`).

    unshare --net --map-root-user bench/reader plain --documents 400000 --slot-bytes 192 --lanes 7 --axes 1

Each figure is a whole `lanternfold get` with a current catalog, from starting the process to the verified document, so
connecting is included. `bench/link` delays and paces single packets (30 ms round trip), so slow start is real. The
library is otherwise idle, but its machine, a 32-thread Xeon (16 cores), was very busy (load average 100 to 400). Bytes
are exact; times under a second can be off by half. Each cell has the median of 5 gets (3 for the plain vector at
400,000) in two runs, in ms: `bench/results/reader-30c5ec0.csv`, then `reader-b72b678.csv`.

| 20,000 documents, 256 KiB slots | Sent | Received | 100/20 Mbit/s | 25/3 Mbit/s |
| --- | --- | --- | --- | --- |
| Plain, direct | 321 KB | 1,570 KB | 506, 781 | 1394, 1339 |
| Plain, relayed | 241 KB | 269 KB | 471, 808 | 1026, 1218 |
| Factors, direct | 92 KB | 3,570 KB | 763, 613 | 1942, 1789 |
| **Factors, relayed** | **12 KB** | **269 KB** | 658, 424 | **381, 687** |

At 400,000 documents, slots of 192 bytes stand in for the 100 GB. They give the true upload, and almost no download or
scan. The download does not depend on the number of documents, so the last column adds its time on the wire, from the
bytes above: an extrapolation that still leaves out the scan.

| 400,000 documents, tiny slots | Sent | 100/20 | 25/3 | With the download, 100/20 and 25/3 |
| --- | --- | --- | --- | --- |
| Plain, direct | 4,759 KB | 2474, 2501 | refused | about 2.6 s; refused |
| Plain, relayed | 4,678 KB | 2189, 2202 | refused | about 2.2 s; refused |
| Factors, direct | 116 KB | 342, 220 | 608, 698 | about 0.6 s; 1.8 s |
| **Factors, relayed** | **36 KB** | 307, 225 | **463, 303** | about 0.3 s; 0.5 s |

**Chosen: factors through a relay.** Neither is enough alone. On the slow link at 20,000 documents factors without a
relay are the worst of the four, as they trade 230 KB of upload for 2 MB of download. A relay without factors leaves the
upload, which at 400,000 documents would take 12 s at 3 Mbit/s, so the reader refuses at its deadline. On the fast link
at 20,000 documents the four cannot be told apart within this noise.

A direct reader also pays for 40 handshakes and pins: 80 KB sent, and 20 ms or more of its processor.
