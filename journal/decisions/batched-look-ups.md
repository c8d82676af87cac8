# Look-ups share a pass, go ahead, and do without the slowest servers

At ten million names and 600 reads a second on 40 machines, a look-up added 208 ms to a read. The limit is 70: a round trip of 30 ms on the caseworker's line, and one of 40 to the servers. The aim was 110.
Look-ups also took about a core of each server, at a better priority than the scan. With the three changes below a look-up takes about 91 ms **at a low rate, on one machine**. The peak on many machines is not measured here.

## Where the time went

| | ms | How we know |
| --- | --- | --- |
| Two round trips | 70 | The lines' settings |
| Making 40 sealed queries, and sending their 32 KB at 20 Mbit/s | 20 to 28 | Measured below. The bytes alone take 13 |
| The aim and the fold on the line (3), the fixed pause (2.5), the servers' work, folding and timers | 17 to 21 | What is left of the least and the median wait below |
| A second round trip, when one server of the 34 is late | 0 or 40 | The 75th and 90th percentiles with a server that stalls |
| The pin | 0 | An open reader sends it beside the look-up |

That explains about 115 to 160 ms. The quickest look-ups on the 40 machines took 125 to 160. The rest of their 208 was not traced. Three things are likely: the prototype's batches, which began every 12 ms,
the slowest of 34 busy servers, and TCP's slow start, which under cubic costs a 32 KB upload one more round trip after each pause. All of the runs below had BBR, since the machine did not allow cubic in a namespace.

## The reader and the relay

By `bench/look-up-wait`, at 100/20 Mbit/s and 30 ms, and 4 reads a second. The tag `tried/look-up-switches` turns each change off, and makes 100,000 names fill about as many buckets as ten million do.
The four settings ran side by side, three times, on 32 otherwise idle EPYC cores without GFNI. All have the new pass on the servers. A cell is the range of the medians, and then of the 90th percentiles, in ms, of 26 to 61 reads each.

| | Healthy | 6 paused | And one more stopped for 60 ms of every 120 |
| --- | --- | --- | --- |
| Neither | 114–116 / 126–132 | 118–119 / 135–136 | 127–135 / 154–178 |
| Queries ahead alone | 91–93 / 107–114 | 91–93 / 106–108 | 96–108 / 118–150 |
| Spare sums alone | 113–115 / 121–131 | 117–119 / 123–135 | 116–118 / 130–140 |
| **Both** | **92–94 / 108–120** | **90–91 / 100–109** | **90–92 / 105–109** |

About a tenth of these reads came so soon after their device's last that nothing was parked yet. On three cores of a machine with a load of over 100, twice in turn, the medians with 6 paused were 173–182 for neither, and 134–139 for both.

**Queries ahead** cost no bytes when they are used. A set is wasted whenever a retrieval goes by a hint, which is 32 KB at a moment when nobody waits, and a relay keeps as much more for each open reader.
They travel in the same `Prepare` as the retrieval's, under its id. A set with a life of its own would have needed a second of every rule about keys, copied machines and relays that lose sets.
The reader takes both out at once. Otherwise the tick that falls into one look-up of five would have found half a set, and replaced the half that was about to be used.
Once the look-up's half is gone the relay says that it lacks the set, so that a copy of the machine does not aim that half again.
At first the retrieval's half was checked for such a copy only as it was taken, which is now before the look-up. A review made within the project found that a relay could then answer one copy's look-up
and spoil the other's, and learn the slot from their two aims. So it is checked again after the look-up, and so is a set of one axis.

**Spare sums** gain nothing while all servers are equally quick, and remove the second round trip when one is not. A sum is 3.3 KB, and a plain read with 6 down brings its relay 4.9 MB.

| Sound servers | Before: asked × sums | Now | May be late | KB before, and now |
| --- | --- | --- | --- | --- |
| 40 | 38 × 1 | 40 × 2 | 6, where it was 1 | 126, 266 |
| 37 | 37 × 1 | 37 × 3 | 4, where it was 0 | 123, 369 |
| 34 | 34 × 2 | 34 × 6 | 2, where it was 0 | 226, 679 |

Six sums from all 40 would be 800 KB, for two more spares than six. If most servers say that they are crowded, the relay plans as before. It does so too for a search's 24 buckets, whose six sums would be 8 MB.
The plan follows from the ranks and the span, so a probe gets the same.

**The fixed pause stays.** It is 2.5 ms, so at most 2 could be had, and each overrun of a shorter one would show a doubling.

## The server

Ten million names are 793 stripes, and a pass reads 7.3 MB. A look-up is two queries, so 14.6 million multiply-adds.

| The roofline, for one core with GFNI | µs a look-up | Cores at 600 a second |
| --- | --- | --- |
| Alone, and bound by memory at the 21 GB/s that one core got | 350 | 0.21 |
| 28 in a batch: the kernel's products of those shapes, the best of 30 tries | 125 | 0.08 |
| The multiplier alone, at the documents' 910 G a second | 16 | 0.01 |

The old answer made a product for each of a proof's 48 hashes, over 32 bytes of every stripe: 38,000 tiny rows a query. The prototype laid the proofs out anew for each pass. Now the leaves lie behind their piece, and are one row.
For the paths, the coefficients below each node are added first, so there are 1,600 tiny rows for each snapshot of a batch. Laying the paths out once for each snapshot would have kept 0.5 MB for each, and was not built.

By the example `look_ups`, with arrivals at random and at any of three snapshots, three times each. The old answer is the example of that name at `tried/look-ups-unbatched`, which ran in turn with the new on the idle machine.

| | Offered | Batch | µs each | Median / p99 wait, ms |
| --- | --- | --- | --- | --- |
| **No GFNI, idle, 8 threads:** the old answer | One after another | 1 | 4,040–4,260 | |
| The pass | 600 | 3 | 1,790–1,880 | 7 / 12–15 |
| Beside a scan | 600 | 2 | 1,820–2,070 | 4 / 8–9 |
| Beside a scan | 6,000 | 19–23 | 390–450 | 5–7 / 10–33 |
| **GFNI, 2 threads, the tests' build, a load of 150:** the pass | 600 | 2 | 950–1,020 | 2–3 / 12–32 |
| Beside a scan | 600 | 3–4 | 530–630 | 5–7 / 9–12 |
| Beside a scan, which leaves it too little | 3,000 | 37–50 | 260–310 | 18–384 / 157–627 |

The times of the last three rows include those when the threads were kept from running. No idle machine with GFNI was at hand.

The guess was that batching would be the gain. At 600 a second the batches are of two or three, since a job joins at once, so the algebra and the batch were not measured apart. Larger batches come with the load, which is when they are needed.
Without GFNI the peak still takes 1.1 cores, where it took 2.5, since the plain kernel of AVX2 is slow below 16 queries. A weight of a sixteenth would force larger batches there. It was not taken:
beside three busy regions it would leave look-ups less than the peak's reads and searches need.

Pieces that all the snapshots of a batch share are read once, and the others once for each snapshot. One product over every version of every piece would be simpler, but an import changes nearly every stripe at each commit,
and the work would then grow with the number of snapshots times the batch.
