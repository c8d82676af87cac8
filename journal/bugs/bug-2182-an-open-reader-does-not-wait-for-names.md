# Bug 2182: an open reader does not wait for its second name server

**Open.** Found while tracing [bug 2180](bug-2180-a-name-server-came-back-during-a-read.md), within the project. The local API had read through its relay. That went down together with the device's first name server, and the next read was told that 0 of 40 servers are available. All were up.

**Cause.** A device that has once found a name quickly blames any later wait on that name's operator, and [its clock](../../crates/protocol/src/line_clock.rs) runs. It had never needed the servers' names. Each now takes 5 s, and a link waits for 2.
The late answers are kept, so a read after those 5 s has the addresses.

A first name server that always loses some names does the same to every command. With 10 of the 40 servers' names lost, a read without a relay is refused. A test of the core found that, with [bug 2101](bug-2101-a-dead-name-server-that-is-asked-in-turn.md).
Asking again does not help in either, since each new question goes to the same name server.

**No fix was tried.** The clock could forget that it has found names, but it cannot tell a fresh answer from a kept one, and each wait that it excuses puts off a refusal. A reader could also look all the names up when it takes a roster, which would mend [bug 1901](bug-1901-a-dead-name-server-makes-status-report-an-outage.md) at a relay too.

**Tests.** The two cases `2182-…`, which are expected to fail.
