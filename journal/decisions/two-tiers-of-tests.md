# Two tiers of tests, packed by what they use

## The problem

`.ci/run` took over an hour on 32 cores, and should take 25 minutes. A recorded run of `ff512f66` had 926 jobs and 979 minutes of processor time: 340 for eight builds and 226 for the simulation.
Perfectly packed, that is 31 minutes, so packing alone could not do it. [Each test held cores of its own](cores-for-tests.md): the bugs' cases held 470 minutes of them and used 119.
Lint ran before the build, which itself kept 17 cores busy on average.

Some checks could not fail. The 34 cases whose outcome depends on timing accepted any outcome, 17 jobs passed if they missed their moment, and no case's control was ever run.

## What was considered

The minutes are **predictions**, from playing that record through the packing with `testing/runner/predict.py`. They assume that jobs do not slow each other, and that lint fits into the time that the build leaves idle.

| Step, each on top of the last | Builds | Tests | Wiretap | All |
| --- | --- | --- | --- | --- |
| Jobs share cores. A long tier takes planted bugs, the other builds, four fifths of the seeds, open bugs, and most of Firefox | 6.3 | 17.9 | 7.1 | 31.4 |
| The simulation fills idle time instead of holding 12 cores. The long tier also takes the variants, and 12 slow cases whose bug has another test | 6.3 | 12.5 | 7.1 | 25.9 |
| The largest job goes first, by cores times seconds, and not the longest | 6.3 | 12.6 | 6.0 | 24.9 |
| Six cases of migration return to the gate, on stored samples | 6.3 | 12.8 | 6.0 | 25.1 |
| So do 34 of the 40 variants | 6.3 | 13.3 | 6.0 | 25.6 |

| Not chosen | Why |
| --- | --- |
| The wiretap beside other tests | It holds 6 minutes of the machine and uses under half. But on a busy machine it has missed a planted leak, and it would pass all the same. |
| Tests beside the end of the build | The simulation's own program compiles for about 100 s after all else. Compilers beside real processes have made tests fail by chance. |
| All libraries in memory | Less strict, as before. Instead the pool holds at most 5 jobs for 4 cores, which bounds the syncs that wait for the disk. |
| A process that reaps each job's orphans, to count their time | Tests of what ends with a killed parent depend on who adopts its children. |

## What was chosen

- **A job is charged 1.6 times the processor time that it was recorded to use,** and may run on as many cores as before, so its nodes have as many threads. That factor is a guess. In one trial on 12 cores, which other tests and compilers also used, 74 jobs passed. They took 1.5 times as long as recorded, and 1.05 times the processor time.
- **Tests under load, comparisons of traffic and cases that read a clock keep cores of their own.** The machine is divided between the two kinds by the work that waits.
- **Python loads the library that the usual build makes.** The wheel compiled the client a second time.
- **A case that misses its moment sets its scene again,** and fails if it gets no verdict in 8 tries. A verdict is never repeated. On busy cores, 13 such cases missed once in 27 tries.
- **The open bugs that depend on timing run three times in the long tier,** which prints their outcomes.
- **Stored data is opened from kept samples.** Those of `4d0bcc67` and `28db192e` were there, and `ff512f66` has one too.

## Wrong guesses

- A review had estimated 19 minutes for this plan. It gave the tests of real processes 8 minutes, in which 32 cores could do their 14,000 s of work only if 90% busy.
- We took the record's processor time for the truth. It lacks nodes that nobody waits for: 143 tests of the commands showed 4 s each, and many only 1, where starting 40 servers takes 3. So no job is charged for less than a library costs.
- We took the variants for repetitions. A review made within the project found that most reach a part of a fix that nothing else does, such as the writer's half of bug 1440.
- Ten servers were to save 5 minutes. The cases that plainly do not depend on their number are the cheap ones. The others' bugs were shown with 40 servers and with writes that settle, which a pilot's do not, so they keep both.

## What it costs

A change can land that breaks the package, the card's build, Firefox alone, or a seed beyond the first fifth, until somebody runs the long tier.
The upgrade under load, and between programs that really differ, needs the planted build. In the gate, scripts stand in for the next release: one test reads and writes at eight servers' turns, and one holds [bug 1408](../bugs/bug-1408-the-guides-upgrade-stranded-a-library.md).
Liars and librarians that crash at each step have one only in the simulation.
Five cases of migration still run the earlier program, and so are only there. The gate has another case or test of each one's fix.

## What it took

| Run, from a clean clone | Cores | Minutes | Outcome |
| --- | --- | --- | --- |
| The first, beside other work | 28 | 36.4 | Two jobs failed, both from one change to how a writer learns the roster |
| `2a79713d`, with cold tools on a quiet machine | 32 | 28.3 | All 817 jobs passed. [Its record](../../bench/results/test-times.tsv) |

So the 25 minutes are missed. In the first run the cores were a quarter idle and a sixth waiting for the disk, while jobs took 1.3 times as long as recorded.

## Taking four more minutes off

That run had 318 s of builds, 1,018 of tests and 361 of the wiretap. The gains here are **estimates** from its record and from parts that were timed on a very busy machine.

| Change | Why | Expected gain |
| --- | --- | --- |
| The runner packs by that run's record | It had used one that was converted from release 0.3 | 100 s, by `predict.py` |
| About 300 plain tests keep their libraries in memory | Three cases took 6, 54 and 35 s on the disk, and 4, 40 and 32 in memory, with a tenth less processor time. The other tests then wait behind fewer syncs | 100 s |
| The simulation's stories are compiled side by side | Its program took 165 s, and ended 97 s after all else. Every story was instantiated in one of three modules, which we take for the cause. Now its 16 parts take 17 to 39 s each, after 78 s of one thread, on a busy machine | 70 s, together with the next |
| The page's two modules are built side by side | One after the other they took 308 s, on under 3 cores | |
| The simulation's stories run beside its seeds | They came last, and that job ended only 100 s before the phase did | None. It keeps them from becoming the tail |
| No test starts before lint has ended | The builds no longer leave it idle time | None |

**In memory** lie only the tests of the command and the bugs' cases whose source shows no signal, thread, pause, limit or mount, and that need no quiet cores. [An earlier try](../bugs/bug-243-web-tests-on-a-very-busy-machine.md) was taken back,
since it would have hidden a failure that a slow sync caused. Tests of deadlines and of faults still meet slow syncs, and only the simulation ever cuts the power.

| Not chosen | Why |
| --- | --- |
| Charging 1.3 times what a job used, and not 1.6 | It predicts 86 s more. But jobs in memory end sooner than recorded, so the pool is already busier than before |
| Tests beside the end of the builds | It takes jobs that wait for a build, and puts compilers beside real processes |
| More readers in the wiretap, or fewer cores | By a short run, its longest test spends about half of its 352 s in conditions that mostly wait, and the phase holds all 32 cores to use 15. But either would blur its timings, by an amount that only the planted leaks could show |

The long tier's record is an estimate, and that tier has not run whole. By that record it takes 39 minutes on 32 cores, with `predict.py`.
A sample ran on very busy cores: 49 of its 61 open and slow cases that need no earlier program, 27 of 369 controls, one file in Firefox, and the Debian package with the usual build's program. All passed but the control of bug 1155, which ran out of time.
