# Even queues, and patience when servers are few

> **Superseded in part.** When a queue sheds, and whom, [has since changed](refusing-at-the-door.md).

## The problem

With 6 servers paused at the peak, `6d66ec2` had a p99 of about 3 s where `8ac5056` had 1.5 s. We had blamed second tries, held them back, and
[still had a hump at 3 s](../measurements/caseworkers-line.md#after-a-burst). And the simulated burst passed only by its seed.

The old records showed more than we had read from them. In the worst minute the quickest quarter of the reads took 1.0 s and the slowest quarter 2.7 s,
so the backlog was not in one queue. And relays took in 8 MB for a read, which is all six sums from 32 servers, nearly every time.

## Three causes

**Each relay got an equal share, whatever its demand.** A relay's places were what it had finished in a round, and four more. As with TCP Vegas, that
settles where all relays have the same rate. So the relays with the most readers kept the whole backlog, while others had none. The hump was the moment
at which a second try rescued those readers. Now every 13 that wait add a place, so the longest queue gains on the others.

**Impatience fed itself.** A server was late after 1.2 times the others' wait. With 34 up, doing without two takes six sums from each of the others in place of
two. Sending those took processor time from the scans, so more servers were late. With 35 or fewer up, the margin is now 1.7.
It applies only while the servers' waits are 150 ms or more (`962c076`): two tests showed that in a quiet library it only made a stall last longer.

**Every crowded server was asked,** so the slowest set the pace. Now the two that are furthest behind are left out while they are crowded, as six are in a healthy library.

The first and the last are in `ae5cd2b`, and the margin in `8916ee6`. It broke two tests of stalls in an idle library, so since `962c076` it holds only once servers take 150 ms.

## In the model

`cargo run --release -p lanternfold-net --example peak edge,40` (at `ff512f66`) now has the real queues, uneven relays and second tries. It charges servers nothing for bytes, so it could not show the second cause.
These are **not measurements.** Median / p99 in ms with 6 down, for three seeds. The variants were tried with settings that were not kept, and the last three on servers 1% slower.

| Variant | Seed 1 | Seed 2 | Seed 3 |
| --- | --- | --- | --- |
| As `d7075b0` | 1,184 / 3,275 | 1,668 / refused | 1,529 / refused |
| A round of 1.5 s | 1,549 / 3,637 | 2,240 / refused | 1,928 / refused |
| A place for every 4 that wait | 1,571 / 2,816 | 2,489 / refused | 2,258 / 4,064 |
| Two crowded servers left out | 678 / 1,191 | 1,100 / 3,321 | 956 / 1,776 |
| *Slower servers:* two left out | 764 / 1,636 | 1,189 / refused | 1,122 / 3,229 |
| And a place for every 12 (nearly as chosen) | 764 / 1,514 | 1,657 / 2,655 | 1,311 / 2,028 |
| And a place for every 4 | 764 / 1,408 | 1,597 / 2,468 | 1,309 / 1,850 |

One place for every 4 is a little better, but under lasting overload it keeps retrievals with the servers for 1.4 s, and our tests allow 1.

## On machines, at half the size

200,000 full documents on 40 four-core AMD EPYC (Zen 5) virtual machines with 6 paused, 40 ms from 12 relays, with 10 writes a second. Measured in this order, with 400, 475, 550 and 700 reads
offered a second for 6, 8, 8 and 10 s. All have the even queues. They are [settings](../../bench/results/margins/variants.patch) in one build, made shortly before `ae5cd2b`. `bench/caseworkers-tables show bench/results/margins` has the rest.

| Run | Margin | Left out | At 475: median / p99, ms | At 550 | MB a read at 550 | Answered a second at 700 |
| --- | --- | --- | --- | --- | --- | --- |
| `two-a` | 1.2 | 2 | 407 / 578 | 680 / 1,664 | 8.2 | 513 |
| `none-a` | 1.2 | 0 | 409 / 962 | 658 / 2,868 | 8.1 | 529 |
| `patient` | 1.7 | 0 | 417 / 534 | 577 / 759 | 5.9 | 541 |
| `batch`, with batches of 384 | 1.2 | 2 | 365 / 545 | 634 / 2,217 | 8.3 | 531 |
| `most-patient` | 3 | 0 | 451 / 596 | 581 / 965 | 3.5 | 550 |
| **`patient-two`, as chosen** | 1.7 | 2 | 321 / 447 | **441 / 588** | 5.5 | 560 |
| `none-b` | 1.2 | 0 | 337 / 507 | 509 / 1,841 | 8.1 | 571 |
| `patient-b` | 1.7 | 0 | 334 / 455 | 418 / 590 | 6.1 | 563 |

The machines grew about 8% quicker during the sitting, so compare neighbours. **The margin is what counts:** it cut the p99 at the edge to a third. Capacity moved by less than the machines did.
Leaving two out showed no gain here and no loss, and stays on the word of the model, whose servers differ more. A ninth run was stopped to make room for others, and was not kept.

## The burst

With the even queues, what remained was that a queue began to shed at a wait of 2.1 s, on an estimate of its rate that is poor just after a burst. It now sheds only when its oldest is
about to be refused anyway. The longest wait in a queue fell from 3.2 s to 3, to leave time for the longer stay with the servers.

With `ae5cd2b`'s rules the burst was refused nothing in 60 seeds with four relays, 20 with one and 20 with none. The test now runs six seeds, and the unused draws are gone.
**There is little to spare:** the longest wait was 3.9 s, and a reader gives up at 4.4. Shedding at 2.6 s still failed 2 seeds of 40.

Two ideas were dropped. Letting a second try take its turn after 1.5 s changed nothing. Counting a server as slower for each query sent since its last answer gained about 0.1 s, which did not pay for another rule.

**With a single relay, readers doubled the burst themselves.** An audit found servers scanning 1.5 queries for each read. After 1.5 s a reader with no other relay also asked the servers, unless they had signed that they were busy,
and where messages are the bottleneck they do not. A reader now waits until 2.9 s if that relay has meanwhile served another of its retrievals. One with a single retrieval out has no such evidence, and behaves as before.

**That was not enough.** The audit's burst, with all nodes on one processor, still had 31 to 111 reads refused, where it had had 124 to 164. Servers still scan 1.2 to 1.8 queries for each read in it, and we have not found who sends them.

## Not mended

[At full size](../measurements/three-versions.md) the refusals are gone and the median with 6 paused has halved, but the p99 is no better than `8ac5056`'s.

A direct reader that is starved of processor time can still [take that for an outage](../measurements/caseworkers-line.md#bursts-and-overload).
