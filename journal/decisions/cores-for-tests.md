# Cores for tests

## The problem

`scripts/test` took 45 minutes on 32 cores, and should take 20. After [bug 243](../bugs/bug-243-web-tests-on-a-very-busy-machine.md) its suites ran in six phases, so that no
library of real processes met its deadlines beside a build or the simulation. Three phases used about a sixth of the cores.

## What was considered

| Option | Verdict |
| --- | --- |
| Everything at once, as [before](../measurements/test-times.md) | 14 minutes, five failures and 26,555 threads: a node starts a thread for each core that it may use. |
| A wrapper that takes cores, inside nextest and Node's runner | Not built. Each runner has its own queue, so nothing could put the longest first, and time limits would count the waiting. |
| Libraries in memory | Not tried again. It was once taken back as less strict. |
| One queue of jobs, each with cores of its own | Chosen. |

Each test that starts real processes, and each file of the browsers' and Node's, is a job. It gets 2 to 12 cores through `taskset`, which also keeps its threads few.
Builds and the simulation may use any core, but only at the lowest priorities. The wiretap runs last and alone. The order comes from the last recorded run.

## What it gained

**`.ci/run` took 24.9 minutes from a clean clone, so the 20 are missed.** That is one run of `9483c8a1` on 32 cores of an AMD EPYC, with every crate compiled afresh, and with about 35 minutes of
processor time taken by other work. Of its 393 jobs, one failed: the first fault below. [A later entry](two-tiers-of-tests.md) has today's arrangement.

| Part | Minutes | Minutes of processor time |
| --- | --- | --- |
| Linting | 1.6 | About 9 |
| The first builds | 2.4 | 52 |
| The simulation, and beside it all else but the wiretap | 14.3 | 154 for the simulation, 85 for four more builds, and about 115 for the rest |
| The wiretap | 6.6 | About 80 |

The processor is the bottleneck of the third part, whose 354 minutes need 11 on 32 cores. The last is bound by the cores that its tests hold and leave idle.
What is left to try: the simulation with the release profile, which `scripts/seeds` finds a third quicker; a card's build that shares the usual one's crates; and part of the wiretap beside the rest, if its planted leaks are still caught there.

The readers' deadline of 4.4 s [went](retries-without-a-deadline.md) at the same time, so the gain in steadiness cannot be divided between the two. At a load average of up to 330, from builds beside it,
256 of 258 tests of real processes passed, and the other two asserted what had been changed.

## What failed

- **Two jobs rebuilt the page while browsers loaded it.** The check of reproducibility and the demo's test each emptied `web/room/dist`. One test in Firefox got no script. The phases had hidden this.
- **Two cores were too few for a test that keeps a library under load.** `space::after_endless…` had four refusals in one spell of 6 s, beside other builds. Such tests now have four. That it was starved is an inference: no node logged anything.
- **Seven nodes of one test's library died together, once.** They were the last seven started. Linux's 32,768 process ids wrap within seconds in such a run, and scripts outside the suite were stopping nodes by id at the time.
  We suppose that one signalled ids that had been given anew, and have not shown it. A namespace of process ids for each job would rule that out.
- **A test that hangs holds up the wiretap,** which waits for all others. Two did, for 10 and 14 minutes.
