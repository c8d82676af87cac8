# Bug 2003: tests that failed on a crowded machine

**Fixed, as far as the tests were at fault.** A review made within the project ran the cases, the browser's tests and Node's on cores that were shared with other work, at a load average of 200 to 600.

| Test | How it showed | Cause | Now |
| --- | --- | --- | --- |
| The case of bug 1440 | "The device has no connections" | `ss -p` first reads every file of every process. That took 2.6 s when we timed it, and we take it that Node closed its idle connections meanwhile | `connections_of` reads one process's sockets. The case of bug 1072 uses it too |
| Node's "sends the same for any name" | One reader of 13 also fetched an outline and a blob | A reply was late by the wall clock, and the reader rightly took another way | Its readers are patient, as in the other tests that compare traffic |
| Two first writes of a Node reader | "No librarian that could take the write can be reached" | By reading, [the reader's own start counted against the librarian](../../web/reader/test/held-up.test.ts) | The tests are unchanged |
| The case of bug 1154 | A read took 7.9 s after a pause | Probably starvation: see below | Unchanged |
| Two searches of the text in Chromium | One was refused. In the other no match was marked | The first was starved. So probably was the second, which failed in the stall below, and passed before and after | Unchanged |

**What we guessed wrongly.** That the pause itself sometimes costs the reader of bug 1154 two more seconds. Of about 700 pauses, 9 took over 1.6 s, and those all fell in the same 20 s, in five separate libraries.
A sync of one byte took 3 s then.

**What remains.** These tests hold the product to its own time limits, so a machine that stalls for seconds can fail them.
Node's patient readers still begin a retrieval again on cores with several times their load, which fails the tests that compare traffic. In the one case that we traced, the relay had refused with
`UnknownKey`, as it does when four keys are withheld and three more servers are silent for 300 ms. No clock of the reader's can hide that.

**Cost.** None.
