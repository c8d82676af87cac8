# Three versions at full size

`2b58c4e` is the first version, `8ac5056` the one before readers followed the library, and `482c121` the newest. We timed them alternately, three times each, on the same machines.

**In short:** on a caseworker's line the median is now 0.39 s while healthy and about 0.6 s with 6 servers paused, where `8ac5056` has 0.69 and 0.95. Nothing is refused.
**But with 6 paused the slowest 1% are no better off than with `8ac5056`: 1.5 s in two runs, and 2.8 s in the third.** The first version refuses over half of this load.

## How it was run

All figures are measured. Each version had a library of 400,000 full documents on 40 eight-core virtual machines, 40 ms from 16 four-core relays, a four-core librarian and 20 generators. All were AMD EPYC of family 26 (Zen 5).
Traffic went through tunnels that use the machines' own cores. Other work of ours ran on the same hosts throughout, and a machine's speed has been seen to change by half with that.

`8ac5056` and `482c121` had [the usual run](caseworkers-line.md#how-it-was-run): 600 reads and 10 writes a second for 100 s, with 6 servers paused from second 40, and a checkpoint that began between seconds 20 and 68.
980 devices had a line of 100/20 Mbit/s and 30 ms, 625 one of 25/3, and 1,000 were beside the relays. The *crowd* is the other 57,000 reads. A group of devices makes about 1,000 reads in a run, so its p99 rests on a few.

A few small fixes came after `482c121`. One, `962c076`, narrows the [wider margin](../decisions/even-queues.md) to servers whose waits are 150 ms or more. At this load they always were.

```sh
bench/caseworkers-tables show bench/results/three-versions     # first is 2b58c4e, old is 8ac5056, new is 482c121
```

[The benchmarks' guide](../../bench/README.md#a-caseworkers-line) says how to repeat it.

## The peak

Median / p99 in ms, for runs a, b and c. *Healthy* is the first 36 s, and *6 paused* all the rest.

| Readers | Version | Healthy | 6 paused |
| --- | --- | --- | --- |
| 100/20 Mbit/s | `482c121` | **390 / 497, 384 / 512, 386 / 487** | **572 / 1,556, 553 / 1,483, 631 / 2,769** |
| | `8ac5056` | 682 / 908, 690 / 864, 686 / 997 | 962 / 1,546, 958 / 1,569, 927 / 1,478 |
| 25/3 Mbit/s | `482c121` | 468 / 585, 459 / 539, 456 / 631 | 646 / 1,547, 633 / 1,584, 756 / 2,894 |
| | `8ac5056` | 822 / 1,032, 824 / 931, 824 / 1,169 | 1,109 / 1,596, 1,066 / 1,699, 1,035 / 1,513 |
| The crowd, beside the relays | `482c121` | 335 / 438, 328 / 430, 330 / 413 | 519 / 1,554, 498 / 1,281, 586 / 2,602 |
| | `8ac5056` | 396 / 663, 403 / 586, 391 / 682 | 627 / 1,092, 584 / 1,250, 564 / 945 |

A plain download of 256 KiB at 100/20, during the same six runs, had a median of 167 to 211 ms and a p99 of 273 to 444. From a sender with BBR it had 54 to 62, and 68 to 98.

| | `482c121` | `8ac5056` |
| --- | --- | --- |
| Refused | None | None |
| p99 at 100/20: the whole run | 1,519, 1,316, 2,661 | 1,493, 1,551, 1,464 |
| The same for its worst 10 s | 1,946, 2,446, 3,637 | 1,841, 1,992, 2,007 |
| Uploads: median / p99 | 1,569 / 2,471, 1,602 / 2,716, 1,662 / 2,803 | 712 / 1,695, 759 / 1,510, 747 / 1,415 |
| Servers' cores: healthy; 6 paused | 287 to 289; 238 to 241 | 286 to 288; 237 to 240 |
| Relays' cores: healthy; 6 paused | 5.9 to 6.7; 7.1 to 8.2 | 5.4 to 5.6; 7.2 to 7.7 |
| MB into the relays for a read: healthy; 6 paused | 2.8 to 2.9; 6.5 to 7.7 | 2.7 to 2.9; 7.0 to 8.4 |
| KB that a device sends and receives in 100 s, with one read | 82 to 88, and 460 to 481 | 65 to 66, and 324 to 328 |

So a retrieval takes 0.48 s of the servers' processor time while healthy, 0.40 s with 6 paused, and 10 to 14 ms of the relays'. Servers scan without pause at any such rate, so the first two only restate the load.

Each library's histories were checked together: 196,574 operations of `482c121`, 197,314 of `8ac5056` and 47,403 of `2b58c4e`. There was no violation.

### What is still wrong with 6 paused

`6d66ec2` had a median of 0.9 to 1.6 s and a p99 of 2.8 to 3.3 s, with refusals, in [an earlier sitting](caseworkers-line.md#the-peak). The refusals are gone and the median has halved, though those machines were a little slower. But 34 servers are still at the edge of their capacity,
and **beside the relays the p99 was worse than `8ac5056`'s in all three runs.** On a line, the 300 ms that following saves make up for that.

In run c a backlog stood from the pause until second 70, with a median of 0.7 s and a p99 of 2.4 to 3.5 s. After it the p99 of each 5 s was 0.6 to 0.9 s. The machines were probably slowed by others then:
plain downloads beside a relay took 10 to 37 ms until second 70, and 2 to 8 in the other runs that we looked at. `8ac5056` may simply not have met such a spell. It counts all the same.

A median that low with a tail that long says that **a backlog is still spread unevenly.** We have two suspects, and have measured neither. The relays' queues even out only over tens of seconds.
And with two crowded servers left out there is no spare, so one that stalls costs 1.7 times the usual wait and then a whole further scan, which is about 1.4 s. Record each relay's queue before changing either.

Uploads missed their target of 2.5 s at the p99 in two runs of three.

## The first version

`2b58c4e` has no relays, and cannot carry the peak. Its nodes and its reader ran unchanged, with [a patch to its trial](../../bench/first-version.patch) for many machines and for lines. The relays' machines served as further generators.
A run offered 100 reads a second for 16 s and 600 for 10 s, and after a rest did so again with 6 paused, all with 10 writes a second. 192 devices had a line of 100/20 Mbit/s, and read once in 60 s at the lower rate.

| Offered | Refused, in runs a, b and c | Median at 100/20, ms | Median / p99 of the crowd, all runs |
| --- | --- | --- | --- |
| 100 a second, healthy | 5, 3, 0 of about 1,560 | 2,544, 2,557, 2,515 | 426 / 520 |
| 100 a second, 6 paused | 4, 5, 7 of about 1,600 | 2,804, 2,855, 2,854 | 523 / 731 |
| 600 a second, healthy | **54%, 54%, 56%** | Refused | Refused |
| 600 a second, 6 paused | **64%, 59%, 62%** | Refused | Refused |

A read sends 4.4 MB and receives about 1.7, so at 20 Mbit/s the query alone takes 1.7 s. All 24 refusals at the lower rate were among the 349 reads on a line. We suppose that two reads shared a line, and did not check.
The steps of 10 s are short, and flatter it: its queues began empty.

## Not measured

No run had searches, an indexer, or a rate other than the peak. Capacity was not measured again.
