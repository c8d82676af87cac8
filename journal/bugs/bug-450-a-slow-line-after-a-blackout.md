# Bug 450: after a blackout, a reader on a slow line was refused for 8 s

**Closed** by [Retries without a deadline](../decisions/retries-without-a-deadline.md): without a relay, a long read asks for one slot at first. What follows is from before that.

**Open.** Found by the tester who checks the promises, in a review made within the project, apart from the code, with seed 389461 at `953137a`. Every node was killed, and 34 servers and both relays came back.
The reading room on a line of 2 Mbit/s was then refused three times, from 1.7 to 8 s later, with word of an outage. About 320 other reads were answered meanwhile. The machine was overloaded.

It showed again with seeds 647427 and 716440, and not with 145532.

**The cause,** traced in two runs with seed 716440, from the queue of the reader's line and the reader's system calls. A long retrieval was under way when the relays died, so it turned to the servers, and asked all of them for 8 slots at once.
Their answers are 11 times as large as a relay's folds. Within a second 1.5 MB stood in the line's queue, which is 6 s of it, and taking the calls back does not empty that.
Every later reply waited behind them, so the relays and then the servers seemed silent. Handshakes had little part in it. A plain read that turned to the servers spoiled no other, with slots of 16 KiB.

**The test** is `known_bug_450_…` in [`lateness.rs`](../../testing/simulation/src/lateness.rs), whose line has such a queue. The same story with a plain read passes.

**Why it is not fixed.** Without a relay, a long retrieval should ask for no more than its line carries in a second or two. But the reader does not know its line before the first answers have come, and then a slow line looks like a slow scan.
Asking for one slot at a time would make every such retrieval miss its deadline where a scan takes a second. We wrote no fix. The next to try is a window that opens with the best rate at which bytes have come.

**Perhaps a relative.** In [the last check of the promises](../../docs/promises.md), at `0c7ccfc` with seed 695879, four reads on 2 Mbit/s were refused over 17 s. The first was a long retrieval that began 1.2 s after both relays had come back. It was not traced.
