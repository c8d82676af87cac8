# How long the tests take, and why some failed now and then

This is about the suites as they were run before [each test had cores of its own](../decisions/cores-for-tests.md).

## The problem

`scripts/test` should take at most 12 minutes on 32 cores, with no test dropped or loosened, and pass on 2. A whole `.ci/run` took 21 minutes at
`d7075b0`, and [some tests failed once in a few runs](checking-the-checkers.md#running-the-suites-side-by-side).

**Neither target is met.** The one run that got to its end took 13.9 minutes, after 4.7 of builds, and five tests failed in it. On 2 cores the tests take hours.

## On 32 cores

Each figure is one run on a quiet machine. [The data](../../bench/results/test-times.txt) have every suite's times.

| Commit | What it tried | Outcome |
| --- | --- | --- |
| `e924c07` | Nine lines of suites at once, with eight libraries in the largest, on all cores | It ran out of Linux's 32,768 threads |
| `47a4e7b` | The libraries that the guides set up, whose servers have a thread for each core, back on 16 cores | Stopped at 14.5 minutes. The planted copy was built three times, and cores were idle at the end of each search of seeds |
| `0906b64` | One planted build, searches of seeds that overlap, and the wiretap on both halves | 13.9 minutes, with 346 minutes of processor time |

What was wasted:

- **The planted copy was built again at every use.** Cargo changes its lock file, the script put the old one back, and the program's build script watches it. That cost 19 minutes of processor time each time.
- The planted build and that for the graphics card compiled every dependency anew. They now start from a copy. The card's still recompiles our own crates, since its kernels' compiler turns on a feature of `syn`.
- Two tests made and deleted 200,000 small files each, in about 180 s. In memory one took 11 s.
- The two browsers ran one after the other, and all planted tests waited for a quiet machine, though only the wiretap's need one.

We had believed that the tests mostly waited. They do not any more: no core was idle in the first 9 minutes of the last run, and the simulation alone took 134 minutes of processor time.
Its profile is flat, with no function above 8%. The wiretap then needs the machine to itself for 4 minutes, which one test fills.

| Way to 12 minutes | Verdict |
| --- | --- |
| Fewer seeds or rounds | That loosens the tests. |
| The simulation beside the wiretap | It might save 3 minutes. Not tried: on a busy machine the wiretap has missed a planted leak. |
| Dividing the wiretap's longest test | It might save a minute. Not tried. |

After that run we made it slower on purpose. Its threads had peaked at 26,555, and the browsers' tests had met races that only a busy machine shows. So the tests of
slips take turns, and each browser and Node run two files at a time, not three (`f5fa658`). A whole `.ci/run` of `f335fb4` from a clean clone then took 16.2 minutes on a nearly quiet machine, of which
`scripts/test` with its builds took 15.4. Two tests failed in it, and both are in the table below.

## On 2 cores

One run, of `d7075b0` on 2 cores of a busy machine, had its build made beforehand on all 32. **We stopped it after 108 minutes.** By then the tests of the crates, of real processes,
of the TypeScript reader and of both browsers had run, and a quarter of the wiretap's. The simulation, the planted bugs, the card and the package had not. From their processor time on 32 cores,
we estimate over 4 hours for the whole, with its builds. `scripts/test --quick` is for such a machine.

One test failed, and is not mended: `laggards_on_different_shares_in_each_cell_fail_no_retrieval` had 7 of 129 retrievals refused. Its 160 servers took 181 ms of processor time for each
retrieval, at 13 a second, which is more than 2 cores have. One run of `482c121`, while the machine was calmer, refused none, but took 164 ms and had a median wait of 1.1 s. So it is at the edge.

## Failures that came now and then

| Test | Cause | How we know | Fix |
| --- | --- | --- | --- |
| The doctor saw no wrong clock | The `faketime` command fails if it gets the id of a faked process that was killed, which left a semaphore behind. The test then preloaded nothing | Forcing that id reproduces the command's failure. We had guessed at a race with its cache | The library is preloaded by its path (`4668979`) |
| The page waited for ever for `zstd.wasm` | Zstandard's loader never reports a failure | Cutting the file off reproduces it | The worker tries three times, and then the page says that it cannot start, as it now does without `search.js` (`e924c07`) |
| An outage with several names | The test went on before the killed servers' sockets had closed, so one retrieval was decoded from 33 answers | 4 of 24 runs failed, and 0 of 60 after | `cc33eb2`. A pause of 2 s, our first fix, was looser and is gone |
| The page's traffic differed between words | A page asks a relay that has been silent for 300 ms for a sign of life | 3 of 8 runs on a busy machine failed, each by that one request | It is excused if a slow reply explains it, before any decoding (`c72274a`) |
| A squatter could not listen at the room's port | The port was one that the system also gives to others | The error | A claimed port (`809d6a3`) |
| The page used a kept index that the test had spoiled | The test reloaded before its own transaction had committed | By reading; 10 shorter runs did not fail | It waits (`809d6a3`) |
| A session did not outlive the provider's outage | The outage could cut off the reply with the next refresh token. A real one can too, and the person must then sign in again | By reading | The test's provider finishes that reply (`809d6a3`) |
| The thief found no key in memory | Either the five robberies took over 4 s, or a heap shrank while it was read, and was left out whole | Neither is proved | Both are mended (`16db1c7`) |
| A stopped node seemed to be running | Its id had probably gone to a thread of another process | By reading: `up` reaps every node before it ends | The test compares command lines (`c7c1d3d`) |
| A slow device missed its deadline, twice | A fault of the reader: its second try got only 1.5 s | A delay at the relay reproduces it | [Mended](audit.md#the-seventh-round) |
| A librarian never reached the step at which it was to be killed | It had probably lost to the other one, and sent the writer there | By reading | The test deletes that write and tries the step again |
| The keyboard opened a document that cannot be shown | A generated case, which holds random bytes, drew a title with the word that the test searches for | The page's message names it | The test searches for a word of its own |
| A test of the card passed, and then crashed as it exited | The scan's thread could still be closing the driver | By reading | Dropping the scan waits for its thread |

**Not mended at the time** (see [bug 56](../bugs/bug-56-tests-that-fail-by-chance.md)). `a_trial_that_is_killed_leaves_no_node_behind_even_paused_or_cut_off` failed once in five whole runs, and it was right: the paused server was still there 7 minutes later.
We first guessed at a reused id and rewrote the test, and took that back when we saw the process. A paused node ends because Linux wakes and hangs up on a stopped group that loses its parent.
We suppose that the trial was killed when only some of the node's threads had stopped, so that Linux did not yet count it as stopped. A signal on the parent's death would close that gap,
but it also fires when the thread that started the node ends, which could undo a pause in other tests.

**Not explained.** Why the fetch of `zstd.wasm` failed: 1,214 loads of the old page in Chromium on a busy machine never failed. Other tests' networks are an unlikely cause, since each is
made inside a namespace of its own. Nor did reading explain the single failures of the export that outlasts its snapshot, the revocation told to one server, and
`no_slip_in_replacing_a_machine`. Their output was not kept, and none has been seen to fail again.

## Two failures on crowded cores, after rows

A whole run at `1c6bdcbe` took 25.9 minutes on 32 cores. Other work ran on the wiretap's cores, and two of its tests failed. Each then passed three times of three on cores of its own, so the causes come from reading.

- `a_retrieval_leaves_no_trace_of_its_target` could not open a query. A reader that lacks a server's key in time seals to no key, and the wiretap did not allow for that. It now passes over just those queries.
- `a_relay_that_withholds_a_newer_roster_…` saw a query. A reader whose relay is late asks the servers for the roster, and its first attempt then starts afresh by the same route, under the new roster. The test cannot tell that from a query under the old one.
  An attempt now ends when a new roster moves its relay, as it did when one removed it, and the new address is a route of its own.

## A stage that tidying rearranged

A clean run at `70c9d81f` failed once while it set up the wiretap's stage with long documents: two documents that should share a seat did not.
We first guessed at how the uploads had been batched. Replaying their sizes against the seating alone, with tidying after each of the 32 subsets of the five steps,
parted the two exactly when the librarian's tick fell between the uploads of four and of sixteen slots, and never on the stage without them.
Only that second stage compares the two, so only it now requires that they are neighbours.

## A planted leak that the seal hid

The seal made a full seat of the wiretap's library 32 bytes longer, so that it no longer ended in the last lane. Damage aimed at its filler then met only filler in every seat, and the planted
reader that does not check it went unnoticed. We first moved the aim, which did not help: with six down, that damage reaches only the last three lanes. The stage's slots are now shorter by those 32 bytes.

## A receipt that outran a roster

A clean run at `7818ce40` failed one test of 435. A writer asks for the roster beside its write, and the test of a revoked librarian expected the roster to come first. That once, the thief's receipt did,
and the writer rightly said that the outcome was unknown. In every run that passed, no receipt had been given at all. The test now holds the roster back until one has.

To find more of its kind, we ran the tests of real processes three to a core, beside compilers, with a load average of 350. No Rust test failed. Eleven files of the Node and browser tests did, nearly all because
their taps run on the test's own thread, which then fell silent for the 800 ms after which a reader gives up on a relay. So starving finds little but deadlines.
It did show which tests have the least slack, and the tests that meet a clock now begin only when the builds and the simulation have ended.

A run from a clean clone at `d292ea88` then took 35.9 minutes on 28 cores, with the dependencies built in that time and other builds beside it. No test failed by chance.
Repeating single files found one more race: a test pressed Enter before the page listened, in 2 of 8 runs. It now waits for the page, and passed 15 times of 15. The page still ignores such a key.
