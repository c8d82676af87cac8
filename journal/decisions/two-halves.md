# A reader whose decoding no peer can time

> **Superseded in part.** The decoder no longer sleeps through its pause, because [a peer could time that](a-busy-pause.md). The rest stands.

## The problem

A review made within the project, apart from the code, showed that 4 servers could learn which seat of a stripe the reading room
was fetching. They gave wrong answers, chosen so that the reader's search for the liars took 5.7 ms for one seat and 8.5 ms for the others.
One of them answered last, which started the decoding. A moment later another closed its side of its connection, and timed how long
the room took to close the other side. From that time they guessed rightly for 100 of 140 documents opened.

## What we had believed, and why it was wrong

- **That a reader with nothing left to send shows nothing.** We had made sure that no query or cancellation came after
  decoding. But a peer can always provoke a reaction, and the thread that had to react was the one that was decoding.
- **That the command's order was the design.** The command disconnects before it decodes, and the wiretap's readers copied
  the command. The room stays connected. So the test could not see the leak, and the threat model listed it as defended.
- **That a caveat would do for other programs.** We told integrators to call `look_up`, `fetch`, `settle` and `open` rather
  than `get`. Our own room and load generator did not disconnect first, and nobody else would have.

## Options

| Option | Verdict |
| --- | --- |
| Decode with the same work for every seat and error | Needed, and done as well. Alone it is not enough: expanding a document takes a time that depends on it, and the next change to the decoder could undo it unnoticed |
| Decode on the caller's pool for blocking work | A runtime with one thread has the connections on the caller's thread, which the caller's own work on the document holds up. Not built |
| Two pools: network and secret | The network half waits for queries, which would queue behind another retrieval's decoding. Not built |
| **Three pools: network, making queries, opening** | Chosen, `7bd7aff` |

Separate threads do not hide the moment at which `get` returns. A caller that at once asks for the next document, or exits, shows
that moment to the servers. Holding back the next message instead would miss a caller that waits a fixed time first. So `get` returns at a
moment that is set when the last reply arrives. For the same reason a direct retrieval now always waits for its spare
answers, for up to 0.4 s, where before it waited only if the first answers did not verify.

The catalog's lock went away. Each update makes a new copy of the index, and the network half hands the secret half the
copy to search. The simulation runs both halves on its one thread, and says so by opening its clients with `open_over`.

## Measured

All on one 32-core machine that other work kept overloaded, so only the comparisons within a run mean anything.
The wiretap's new condition follows the review's recipe, against a program that calls `get` on one thread and then
disconnects. The library has 192 documents. Each cell gives the rounds in which either seat was the slower.

| Reader | From hanging up to closing | From the last reply to closing |
| --- | --- | --- |
| `88e7430`, 256 KiB slots, 200 rounds | **14 to 186**, p = 2e-39 | **11 to 189**, p = 5e-43 |
| `b846025`, the same | no alarm | no alarm; 0.26 ms would have shown |
| Planted: one seat takes 12 ms longer; 4 KB slots, 64 rounds | no alarm | no alarm |
| The same, decoding on the network half's thread | **61 to 3**, p = 5e-15 | no alarm |
| The same, returning when decoded | no alarm | **64 to 0**, p = 1e-19 |

In the second row the closest call among 19 tests was 91 to 109. In the third it was the length of the whole visit, at 47 to 17
(p = 2e-4, where an alarm takes 2e-8). That may well be real. The planted 12 ms used half of a 25 ms pause on a starved
machine, and a pause that is overrun is doubled. So the pause must stay several times as long as the work.

From the last reply to the end of opening, in the test profile, with 240 full-size documents and no liars, at `9067c66`:

| Route | Pause | Median | p90 | p99 | Overran |
| --- | --- | --- | --- | --- | --- |
| Through a relay | 5 ms | 1.0 ms | 4.2 ms | 9.3 ms | 33 of 483 |
| Directly | 50 ms | 1.3 ms | 2.1 ms | 4.7 ms | 0 of 151 |

The pause therefore adds about 4 ms to a relayed retrieval. The load average was 72, and we take the overruns to be waits for
a core, which do not depend on the document. The direct pause leaves room for correcting liars.

The load generator spent 4.2 ms of processor time on a full-size retrieval at `88e7430` (release profile), and 4.6 ms at
`9067c66` (test profile), one run each at 150 a second. Those commits differ in much else, so this shows only that the threads
cost little.

## What is left

The halves still share a processor, an allocator and the operating system's scheduler. On a device with one core, decoding
can delay a reaction. What protects that device is decoding that does the same work for every seat.
