# Idle cores in the gate

## The problem

`.ci/run` should take 25 minutes on 32 cores. At `5a51b18d` it took 29.4, with 851 jobs, on a quiet machine. [The two tiers](two-tiers-of-tests.md) has the arrangement.

| Part | Seconds | What it waited for |
| --- | --- | --- |
| Builds | 290 | One chain of crates: the protocol, the nodes, and then the command and the simulation |
| Real processes | 967 | Cores. The jobs held or were charged for about 28,600 core-seconds, which is 893 s of the machine |
| The simulation's end | 87 | Itself. It had the idle time of 16 cores, though quiet jobs held only 8 to 13 of the other 16, and its longest stories began late |
| The wiretap | 418 | Its last test, which began late. Its tests hold 370 s of the machine |

## What was changed

The gains are **predictions**, from playing that run's times through the packing. They assume that jobs do not slow each other more than they did.

| Change | Gain by itself |
| --- | --- |
| The simulation runs on every core that no quiet job holds, and leaves a core before a quiet job starts there. Its longest stories begin first | Up to 87 s. Before, a quiet job could also be given a core of the simulation's |
| The cores for quiet jobs are rounded to whole jobs, and are whichever fell idle. A fixed border left one or two unused | 35 s. At most 28 jobs run at once, where 27 did |
| The record has that run's times | 7 s of the tests, and 12 s of the wiretap |
| The wiretap's test of look-ups is two tests, with the same five experiments | 20 s |

That makes **about 27 minutes, so the 25 are missed.** Perfect packing of what the jobs hold would give 25.9. The rest can only come from holding less.

That run's record was lost, since a run of a few jobs emptied the folder. A whole run now leaves it beside that folder. The seconds were taken from what the run printed, and the
processor time from the record before. Jobs that were new count as using one core, and the two tests of look-ups are estimates.

## What was not chosen

| Option | Predicted gain | Why not |
| --- | --- | --- |
| Charging 1.4 times what a job used, and not 1.6. Or 1.3 | 60 s, or 90 | More libraries would wait for one disk, and that is [what fails by chance](../measurements/the-long-tier.md#four-failures-of-the-gate-under-load) |
| A smaller job may pass the first in the queue for quiet cores | 20 s | Rounding gains more, and starves nobody |
| The widest quiet jobs first | Nothing, after rounding | |
| Sharing jobs first, on all cores, and then quiet ones beside the wiretap | About 70 s, from the sums | Half as many libraries again on the disk at once, and faults beside the wiretap |
| Making the nodes cheaper | | One case's profile is flat: the kernel has 37%, and no function of ours has over 2.3% |

We had guessed that the stale record was a large part. It was 19 s.

## Two whole runs

Both were from clean clones. Neither met the aim of 25 minutes, and each failed one job of 857.

| Commit | Minutes | The machine | What failed |
| --- | --- | --- | --- |
| `75839968` | 27.5 | Had other work | A story whose servers now loaded too soon. It was mended |
| `ba88806f` | 27.3 | Quiet | `changes::machines_are_replaced_with_no_failed_retrieval_or_write`, in its first uploads, before any fault: "the register does not respond" |

That librarian's register is a file, and it waits 3 s for it. Some process waited for the disk for a third of that minute, and the test's servers had taken 23 s to start. In the rest of the run a lone sync took 2 ms, and once 2.4 s.
So we put it down to the one disk that all tests share, and the refusal was right. We did not find which job held the disk, and changed nothing. The test then passed 20 times of 20 on busy cores. **The gate can still fail in this way.**
