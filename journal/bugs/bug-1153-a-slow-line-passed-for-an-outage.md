# Bug 1153: a slow line passed for an outage

**Partly fixed.** Found by a review under load, made within the project. With every node up, reads were refused at 250 kbit/s, and at 2 Mbit/s without a relay.

**Cause.** Each link's silence and each attempt's age went by the wall clock. On a full line a fold was late although its bytes kept coming. The reader then called 40 servers, whose connections starved each other, and counted them as lost.

**Fix.** A device judges its peers by one `LineClock`, which stands still while it is paused or its line is full. Links, dialling, attempts, votes, the roll call and the page's fronts go by it.
A link that times out after such a time gets a new connection before it counts as lost. A long read whose stretch outlasts the cap goes on if ranges were coming; no test takes the ten minutes to show that.

| Line, and its queue | Route | Reads that completed |
| --- | --- | --- |
| 140 kbit/s, 64 KB | Relay | 3 of 3, in 17 s |
| 250 kbit/s, 16 KB | Relay, 6 down | 4 of 4, in 10 s |
| 2 Mbit/s, 64 and 16 KB | Direct, 6 down | 11 of 11, in 13 to 52 s |
| 1 Mbit/s, 64 KB | Direct, 6 down | 2 of 3 |
| 400 kbit/s, 64 KB | Direct | 1 of 1, in 99 s |

**What failed.** Stopping the clock alone passed the case, but only 4 of 11 further direct reads: TCP backs off for as long again, so the last servers were still silent once the line was free.
Counting any steady bytes as a full line was not built, since a busy reader would then never find a server lost.

**Cost.** Filler holds a read for 20 s a slot, where it was 7. On a full line an outage shows only once the line has drained.

**What is left.** The one refusal came while 34 connections were being opened, on cores that were overloaded too. The clock also cannot see other programs' traffic, or the device's own uploads.

**Tests.** The cases `1153-…`, and those in `line_clock.rs`, `calls.rs` and `retries/tests.rs`. `known_bug_1153_…` shows a line that other programs fill.
