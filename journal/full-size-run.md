# The whole library: 400,000 documents

**Target:** 600 retrievals/s with no refusal and a p99 of at most 500 ms, through the loss of 6 shares, on at most 1,000
server cores. **Not met.** We asked for 960, did not get them, and ran on 480. Those held 600/s with a p99 of 131 ms while
healthy. With 6 shares dead they refused 2.8% of it, and held 450/s. No answer was wrong.

Measured at commit `9a2b5c0`, with 400,000 documents that all fill their 256 KiB, in 3 slices: 120 servers, 30 relays,
a librarian and 8 load generators, each on a four-core AMD EPYC virtual machine with GFNI. The library was generated in
place, in about 10 s, and did not pass through the librarian. Traffic went through tunnels that use the machines' own
cores, and such machines can differ by a factor of two. The hosts were quieter than in the [one-cell run](one-cell-run.md):
3% of the servers' time was stolen, against 10-18%. A few tunnels were reported silent, with no effect that we saw.
Every run had 10 writes/s, and each was made once.
The figures are in `bench/results/full-size-*`.

```sh
lanternfold cluster plan plan --documents 400000 --sizes full --slices 3 --servers HOST... --relays HOST... --librarians HOST
lanternfold cluster run plan HOST --data DIR                                     # on each host
lanternfold-trial run --profile plan/writer.toml --rate 600 --writes 10 --seconds 120 \
    --seed 7 --part I/8 --start-at UNIXTIME --history part-I.jsonl               # on each generator
```

## Results

The peak was one run of 120 s. At 60 s the servers of shares 0-5 were killed in all three cells, 18 in all. The other
rows are steps made with `bench/steps`.

| Shares down | Offered a second | Seconds | Refused | p50 | p99 |
| --- | --- | --- | --- | --- | --- |
| 0 | 200 / 400 / 500 | 8 each | 0 | 76 / 77 / 89 ms | 111 / 112 / 116 ms |
| 0 | **600, the peak's first half** | 59 | **0** of 35,760 | 93 ms | **131 ms** |
| 6 | **600, its second half** | 59 | **967** of 35,071 | 332 ms | **a refusal** |
| 6 | 700 / 850 / 1,000 / 1,200 | 6 each | 11 / 29 / 44 / 53% | 650 ms or more | a refusal |
| 6, after a restart | 450 | 14 | 0 | 248 ms | 381 ms |
| 6, after a restart | 500 / 550 | 14 each | 9 / 8% | 961 / 854 ms | a refusal |

The kill itself failed nothing, and for 22 s the p99 stayed under 500 ms. Then waits crept up to a second, the relays
shed load for 3-4 s, and waits fell back. That happened three times. Offered twice the peak, the library still answered
about 570/s. No write was refused; their p99 in the peak was 186 ms. A reader sent 35 KB and received 270 KB a retrieval.

All 136,369 operations on this library were checked as one history, corrected by the generators' measured clock offsets
with 5 ms allowed: every read was explained, every name was linearizable, and every refusal was for overload. That the
refusals count as overload and not as a broken promise does not excuse them: the peak is what the library is for.

## The bottleneck: the scan of the slowest server

| At 600/s, a machine's mean | Cores busy, of 4 | Of those, scanning | MB/s in / out | Memory |
| --- | --- | --- | --- | --- |
| Server, healthy | 3.9 | 3.5 | 1.5 / 16 | 1.6 GB |
| Server, 6 shares down | 3.9 | 3.4 | 1.5 / 17 | 1.6 GB |
| Relay | 0.8 | | 63 / 8 | 0.15 GB |
| Librarian | 0.8 | | 20 / 108 | 0.6-0.9 GB |
| Generator | 0.4 | | 21 / 3 | 0.9 GB |

Servers scan without pause at any of these rates, and the batch grows with the load. From the bytes of their answers,
they made 226 G multiply-adds in a second of scanning when healthy, 254 G with 6 down, and 297 G when offered 700/s.
So the *average* server could have held 700/s. But with 6 shares down a retrieval needs every one of the 102 that remain,
and the slowest of them sets the rate: about 590/s in the peak, and 450-500/s six minutes later. By then one machine was
losing 12% of its time to its host, where none had lost over 4% before. That is the likely cause of the fall; we did not
rule out the restart itself.

## How few cores would do

Extrapolated. Healthy, 480 are more than enough; we did not find their limit. With 6 shares down, the better
run puts the edge at about 490 and the worse one asks for **640**, which is the figure to plan with. On hosts as crowded as
those of the one-cell run it would be about 1,200. See the [capacity guide](../docs/capacity.md).

## An ordinary day

The same documents in one slice, on 40 of those machines (160 cores, a shard of 4.4 GB each) and 14 relays, healthy, with
one write a second and 10 s a step. Nothing was refused and no promise broken.

| Offered a second | 60 | 100 | 140 | 180 |
| --- | --- | --- | --- | --- |
| p50 / p99 | 166 / 203 ms | 169 / 215 ms | 169 / 211 ms | 187 / 220 ms |

The wait hardly moves, because it is mostly the time to read the shard from memory once. Three slices halve it.

## Wrong guesses, and what is not shown

- From the one-cell run's 110 G a CPU-second we expected 480 cores to stop near 400/s even when healthy. Quiet hosts
  gave over twice that speed.
- Not run: 960 cores, mixed sizes, a peak longer than 2 minutes, the dead servers' return, and a checkpoint under load
  (one is due after 12,500 changes, and these runs made 2,327).
