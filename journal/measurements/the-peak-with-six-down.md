# The peak with 6 servers down

## The questions that need many machines

On one machine all 40 servers share one memory and one scheduler, so none is slow by itself and sending is nearly free. Both decide the wait with 6 down.

1. With 34 servers up, is it better to wait for all of them with two sums each, or to do without one or two at three or six sums? How long is a straggler worth waiting for?
2. Do scan threads that go round with tiny batches delay the answers?
3. What are the waits at 400,000, 200,000 and 20,000 documents, in turn with `4d0bcc67`?

The smallest cluster that answers them is that of the earlier figures: 40 servers of 8 cores, 40 ms from 16 relays of 4, with a librarian and 13 generators.

## Trying the rules within one run

A machine's speed drifts by more than the rules differ. So we built `09819714` with [settings that change by the clock](../../bench/knobs.patch), and let them take turns in one run: 600 reads and 10 writes a second, 6 servers paused,
readers beside the relays. Each figure is of the last 5 to 7 s of a turn, which is 3,000 to 4,000 reads: median / p99 in ms, and MB into the relays for a read.

**20,000 documents.** The whole cluster grew slower during the run, as the first and last rows show.

| In the order run | Wait | MB | Servers' busy cores |
| --- | --- | --- | --- |
| As before: all 34 send three sums, so that 33 decode | 110 / 389, 99 / 311 | 4.9, 4.7 | 181, 188 |
| All 34 send two sums | 87 / 172 | 3.3 | 195 |
| The same, and a straggler gets 40 ms more | 90 / 167 | 3.1 | 196 |
| Three sums, and 40 ms more | 91 / 189 | 4.6 | 194 |
| As before, on 2 scan threads of 8 | 91 / 156 | 4.7 | 78 |
| Two sums on 2 threads, without and with the 40 ms | 88 / 144, 93 / 165 | 3.4, 3.1 | 78 |
| Two sums and 40 ms, on 4, 1 and 3 threads | 97 / 212, 118 / 337, 101 / 539 | 3.1 | 134, 44, 107 |
| As before | 106 / 522 | 4.8 | 189 |

**400,000 documents,** three turns of each in one run. All but the first give a straggler a fifth of the wait and 48 ms. A *price* is the part of the median wait that one more sum from every server is taken to cost.

| Who is asked | Wait | MB |
| --- | --- | --- |
| As before | 365 / 879, 440 / 4,921, 393 / 2,168 | 5.3, 6.9, 6.7 |
| Always the best 32, for six sums | 417 / 5,489, 378 / 2,236, 379 / 1,663 | 8.5 |
| Always the best 33, for three | 363 / 600, 448 / 2,605, 380 / 515 | 4.9, 5.4, 4.7 |
| By a price of 0.1 | 355 / 678, 365 / 514, 414 / 634 | 4.5, 4.7, 5.7 |
| By a price of 0.2 | 331 / 486, 384 / 525, 403 / 598 | 3.9, 3.8, 4.3 |
| Always all 34, for two (an earlier run) | 656 / 850, 486 / 824 | 4.7, 3.7 |

In that earlier run a price of 0.04 gave 347 / 593 at 5.5 MB, and 7 scan threads did as well as 8 (347 / 476 against 344 / 561).

## What we chose

- **One price decides among 32, 33 and 34 servers:** 0.15 of the median wait and 8 ms, for each sum. It replaces the spare third sum, the wider margin for few servers, and sparing crowded servers below 34.
- **A straggler is waited for as long as a second round trip would take,** beyond its margin. The round trip is what attestations have taken. By itself that saved 0.2 to 0.3 MB, and no time.
- **A scan uses only the threads that bring its turn down to 8 ms.** By itself that saved over half of the servers' processor time at 20,000 documents. Its effect on the wait is within the drift.

## Wrong guesses

- We took the extra bytes for second round trips. Most were asked for at once, by rules that bought a spare server with a third sum, or spared two crowded ones with six.
- We expected the bytes to cost the servers. They cost the relays more: each machine's traffic passes through a tunnel with one thread, which is full at about 8 MB a read, and then waits go to seconds. A real network may want a lower price.
- We expected waiting for all 34 to be best at any size. At 400,000 documents the slowest machine is at its limit, and must be left out of some reads.

## The three libraries, in turn with `4d0bcc67`

`941bffd9` has those rules, [slabs](../decisions/scan-slabs.md), and a pause for decoding that no longer grows with the sums: 5 ms after the masks are off, where it was 8.5 to 24. It also has certified heads, rows and the new retries.
It ran on a second cluster of the same layout. The waits on a caseworker's line are in `bench/results/peak-941bffd9`. These are of the 38,000 reads a run beside the relays, with 6 paused, and are steadier.

| Documents | `941bffd9` | MB | `4d0bcc67` | MB |
| --- | --- | --- | --- | --- |
| 400,000 | 329 / 927, 314 / 505, 377 / 790 | 4.1 to 4.8 | 448 / 1,660, 404 / 1,392, 424 / 1,365 | 5.7 to 7.0 |
| 200,000 | 177 / 320, 179 / 334, 159 / 296 | 3.4 to 4.1 | 172 / 434, 172 / 1,107, 176 / 510 | 5.1 to 5.6 |
| 20,000 | 108 / 338, 107 / 230, 105 / 239 | 3.4 to 3.7 | 99 / 255, 100 / 384, 106 / 1,002 | 4.9 to 5.2 |

**All three targets were missed.** On the line they were 300 / 400, 170 / 220 and 125 / 160, and the middle runs gave 390 / 1,136, 235 / 417 and 162 / 330.

- At 400,000 documents the median fell by about a fifth, healthy or not, and the p99 by about a half. At the smaller sizes **the median did not improve**, and at 20,000 it was up to 9 ms worse. There the spare server that the third sum bought is worth as much as its bytes cost.
- Healthy, the p99 at 200,000 documents is worse: 213 to 248 ms, against 201 to 232. Uploads take about 100 ms longer. We did not trace either.
- With 20,000 documents and 6 paused, the servers keep 106 cores busy, where they kept 194.
- We did not count second round trips.

## The roofline, and what is in the way

| | The limit | Now, with 6 paused |
| --- | --- | --- |
| A read with no scan | 104 ms: the line, a round trip to the servers, and decoding | 162, and 134 healthy |
| Bytes into the relays | 3.0 MB | 3.4 to 4.8 |
| A turn over 4.4 GB on eight cores | About 92 ms, to read it | About 230, from the difference between the rows |

- **The relays' intake.** Even 3.0 MB a read is 112 MB/s for each of 16 relays, and one read's sums take 10 to 15 ms to pass the tunnel. In the first run at full size one relay's intake stood at about 200 MB/s for the seconds in which waits went to 3.9 s.
  No choice of servers goes below 3.0 MB, so the next trial is more relays.
- **The slowest of 33 or 34 servers.** With 6 down nearly every machine is waited for, and these differ by up to a factor of 2. Workers with a parity should hide that within a share. That has not been tried across machines.
