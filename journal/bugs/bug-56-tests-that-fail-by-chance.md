# Bug 56: tests that failed by chance

**Fixed.** All of these were faults of the tests. The page that waited for ever is bug 33, and the planted bug that hung on one seed is [bug 69](bug-69-a-planted-bug-hung-on-one-seed.md).

| Test | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| The planted decoder that sleeps through its pause | 199 rounds of 300 where an alarm takes 201 | A virtual machine can take milliseconds to wake an idle core, which blurred what was timed | Readers and taps have cores of their own, which are kept awake. It and its unplanted twin run alone, for 600 rounds. [The figures](../decisions/a-busy-pause.md) |
| Three tests of the page's traffic | They failed if one reply was 300 ms late | The page then asks for a sign of life | Such a request is left out only if a late reply accounts for it. Two [had been mended](../measurements/test-times.md#failures-that-came-now-and-then), and the test of hostile documents now is |
| The doctor's clocks | No warning came | Killed nodes leave semaphores behind, over which the command `faketime` fails | [Its library is preloaded by its path](../measurements/test-times.md#failures-that-came-now-and-then) |
| An outage with several names | One name was served by 33 servers | The test went on before the killed servers' sockets had closed | [It waits for that](../measurements/test-times.md#failures-that-came-now-and-then) |
| A trial that is killed | A paused server was left behind | Linux hangs up on a paused orphan only if all its threads have stopped, and the test looked at one | It waits for all of them |
| The simulation's reading back | A false `NeverOlder` | An older catalog was recorded under a reader who had since seen a newer one | It is recorded under the one who fetched it |

**Is each as strict?** The changes were written by a review made within the project, apart from the code, and read again before they were taken. The twin is stricter: it must stay silent under an
instrument that sees the planted leak in 87% of rounds, where the old one saw it in 66%. Apart from that instrument and the late replies, no assertion or limit changed.

**What remains.** A trial that is killed in the very instant of pausing a server can still leave that server behind. The tests of the page's traffic can still fail if the browser itself stalls
for 300 ms, since excusing that would also excuse a leak.

**The cost.** The tests take about 3 minutes longer.

**Tried again.** A review made within the project, apart from the code, read each change. The two of the trial and the simulation are as strict as before. The test of hostile documents now lets through a sign of life
for a reply that took 200 ms or more, and nothing else. The tap now hangs up after 800 µs and not 400, for the twin as for the planted bug, so the twin is held to an instrument that must
see that bug. The review did not rerun those two. It also ran [four scenarios of the audit](bug-59-one-tracer-stalls-sound-servers.md), which were all kept.
