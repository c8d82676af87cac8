# Bug 1800: a Node reader that is short of processor time is refused, or stalls

**Partly fixed.** Found by [the audit's scenarios](../measurements/loosened-privacy.md#the-audit), run within the project. It is finding 3 of [an earlier check](../measurements/checking-growth.md), now traced.

**How it showed.** With every needed node up, reads of the Node package took 30 to 45 s, or were told that every relay had fallen silent. Its threads had run for 8 to 22 s and waited 76 to 211 s for a processor.
With more to spare only one thing was left: a new reader's first write was refused after about 4 s, as no librarian could be reached. That took fronts with TLS. The Rust readers on the same cores completed everything.

**The cause,** from the package's own trace. Its network thread stands still for 0.5 to 3.4 s at a time, and each such gap still counted 300 ms against the fronts, whose replies wait unread.
It then asked for signs of life and statuses, and hedged. Each call that it cancels closes a connection, so the next needs a handshake on that same thread. Calls of 421 bytes came to take 8 s.
A write asks each librarian once for its status, waits 1.5 s, and has no second round.

A turn of the event loop in which the clock was read often counted in full.

**Fix.** While somebody waits for the library, a timer of 50 ms [watches the thread](../../crates/protocol/src/line_clock.rs). From 100 ms after its last tick until the next, the thread is *held up*, and the line's clock stands still.
A write's patience, its search for another librarian and the pause between a slow read's statuses go by a stopwatch that leaves the same time out. The Rust reader watches no thread. [Bug 1780](bug-1780-a-long-read-holds-up-node-reads.md) has the wait for the secret half.

**Not chosen:** stopping the module's whole clock, as the quiet does. That would also stretch the 10 s for which a writer may believe a revoked librarian.

**Cost.** Twenty timers a second while a call is under way. A refusal that rests on silence comes later by the time for which the thread was held up.

**What is left.** The thread needs about 35 ms of a processor for a read, and 4 ms for each further call. With a tenth of a core that is three reads a second, and any more queue up.
A write whose thread is on time still gives up after one round, if every librarian's first reply takes over 1.5 s.

**The recorder,** on four cores that builds shared, with this package before [bug 2050](bug-2050-node-refused-a-burst-of-puts-late.md) was mended and the earlier release build of the nodes:

| Package | Seeds | Idle time | Outcome |
| --- | --- | --- | --- |
| Before | 131301 | 0% | **Broken:** 6 reads were slow after a pause, and 2 were late |
| A first version, which repeated a pause | 131301 | 0% | **Broken:** 10 and 3, of which the 3 were refusals after 5.1 s |
| Two versions with a trace | 5 (pauses alone), 131301 | 1%, 10% | Kept |
| This one | 586401, 756556, 81393, 739350, 709712, 279345 | 0, 0, 26, 1, 5, 15% | Kept |

Its slowest refusals took 5.0 s, so there is no margin on such cores.

**After a pause.** The recorder's seed 596434, with `--search --large-from 0`, found five reads that were [slow after their device had been paused](../measurements/last-check.md#the-runs).
That is this bug, and not [bug 1154](bug-1154-a-paused-node-reader-stalled.md) again. With that seed's pauses alone, on cores with no idle time, the Node readers ended about one read a second, paused or not, and 5 to 13 were waiting.
A pause lets more gather. It adds little work, as these times show for ten reads at once, each with a look-up. Each ran twice, and the pause itself is left out.

| The reader has | No pause | Paused for 8 s |
| --- | --- | --- |
| Four busy cores | 1.3 and 1.3 s | 1.3 and 1.4 s |
| A twentieth of that | 10.4 and 8.9 s | 14.0 and 9.8 s |

The ten took 1.0 to 1.4 s of a processor in every run. The case 1800 shows it, and is expected to fail.

**Tests.** `web/reader/test/held-up.test.ts` has the first write, which was refused before, and `line_clock.rs` the clock. `known_bug_1800_…` in `testing/simulation/src/starved.rs` is the write whose thread is on time, and is expected to fail.
