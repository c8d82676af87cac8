# A stripe is fetched once for all who lack it

## The problem

At the peak, six wiped servers rebuilt 15 to 20 MB a second each. The aim was 60, with readers within a fifth of their wait. Each of the six had every stripe's 24 pieces fetched for itself,
so 25 bytes moved for each byte that was rebuilt. With one fetch for all six that is 5.

## The options

| Option | Why, or why not |
| --- | --- |
| All go through their backlogs in one order, and a helper keeps the 24 pieces of its last stripes | It works only while they stay within seconds of each other. A stripe takes 6 MB, where its six results take 1.5 |
| The empty servers agree on a position, or one leads | A protocol between the very servers that come and go, and all go as slowly as the slowest |
| The empty servers fetch, and send each other the results | Each takes in nearly five times the rate that it gains, which is 2.3 Gbit/s |
| **The root names the helper, which rebuilds for all its recent callers and tells each what it has in stock** | Built. A caller takes the stock first, and goes on from there, round the ring of roots |

Only the last was built, and the others' figures are calculated.

| Danger | Answer |
| --- | --- |
| A helper is dead, stalls or lies | It is left alone for 1 to 16 s, and rendezvous hashing spreads its roots over the others. Every result is checked |
| A helper is slow | Whoever is the second choice for its roots takes them from their far end, after its own |
| A helper is itself empty | It helps like any other, so nobody has to agree on who is whole |
| A holder is slow, or has no piece | It is asked last for 8 s |
| Helpers drip | The server's own repair rests only for 0.1 s for each piece that comes |
| A purge | A helper rebuilds and keeps only what its newest snapshot has. It drops the rest within half a second, and its work under way at once |
| Memory | 64 MB of stock at a helper, for 8 s at most. A caller has up to 12 pieces under way with each, and stops while 1,024 files wait for its disk |

## What it gained

Forty processes on 4 cores of an EPYC, with no readers, six wiped together, and pieces of 256 KiB. The builds were not for release, and the machine's load was 110 to 170 from other work. Each column is one run.
Processor time includes the idle servers' own, and bytes are all those on the loopback. The second run had a pace of 50 MB a second, which it was far from reaching.

| | Before, with a shard of 106 MB | After, with 211 MB |
| --- | --- | --- |
| Bytes moved for each byte rebuilt | 29.2 | 5.3 |
| A whole server's processor time, for each MB that each of the six gains | 27.8 ms | 6.3 ms |
| An empty server's | 45.9 ms | 10.4 ms |
| MB a second for each of the six | 2.3 | 10.6 |

In the simulation, 2,802 stripes of tiny pieces, with messages that take 40 ms on average. No pace binds there, so the times show only what latency allows. Each row is one run.

| | Fetches of each stripe | Until all six are whole | The same, with every line at 400 KB a second |
| --- | --- | --- | --- |
| They start together | 1.06 | 4.6 s | 1.40, and 35 s |
| They start 0.4 s apart, so the last misses most of the first one's lap | 1.99 | 6.1 s | 1.34, and 35 s |
| One has a line of 400 KB a second, two helpers are dead and three are 140 ms away | 2.05 | 29 s | 1.34, and 36 s |

## The roofline

When six gain 60 MB a second, each of 34 holders gives out 42. Each of 40 helpers takes in 36 and sends 9 on. At 6.3 ms that is 0.38 of a core: a twentieth of eight cores, and a tenth of four.
Reading a piece back from its planes was the largest item in a profile, at a sixth.

The pace of 45 MB a second for each helper allows 45 × 40 / 24 = 75, and so caps what readers of large servers lose. Giving out is charged about 0.16 of a core at 60, which is a twentieth of what four cores scan. That is now the share from four threads on.
With the index's pieces of 64 KiB, four busy cores allow only about 45.

**All of that is calculated.** Neither the rate nor the readers' wait was measured under load, or on separate machines. On four cores, we doubt that both aims hold at once.

## What else grew with the backlog

- Every three volumes, the server sorted all that were missing. They are now in a queue.
- Each peer's question about its holdings went through all missing volumes, under the inventory's lock. They are now kept by age.
- Each commit listed all that every region lacked. It now looks for 1,024 at a time.
- A piece at which the server's own try had once failed was never asked of a helper. So a cut in the network could leave a whole backlog at 5 MB a second.

## What a review made within the project found

The test of a helper's pace passed with the pace taken out, since its 500 calls for one root waited for each other. It now asks for 16 roots, and without the pace takes 0.27 s where it demands 2.
A second review found that test stricter than before.

The test of the tiers' order first kept the middle four fifths of their turns apart, and now keeps only the middle halves apart. **That is weaker.** The four fifths overlap by 74 and 86 turns of about 2,000,
and also at 3 of the 9 helpers taken alone. Two tiers that were mixed or swapped would still fail it.

## What is left

- Each piece is a call of its own, which is much of the cost for the index.
- A start reads and hashes every piece of the documents and of the index, 16 at a time, before it applies a snapshot. Volumes are checked afterwards.
