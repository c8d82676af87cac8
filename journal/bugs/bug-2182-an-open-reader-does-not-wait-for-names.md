# Bug 2182: an open reader does not wait for its second name server

**Partly fixed.** Found while tracing [bug 2180](bug-2180-a-name-server-came-back-during-a-read.md), within the project. The local API had read through its relay. That went down together with the device's first name server, and the next read was told that 0 of 40 servers are available. All were up.

**Cause.** A device that has once found a name quickly blames any later wait on that name's operator, and [its clock](../../crates/protocol/src/line_clock.rs) runs. It had never needed the servers' names. Each now takes 5 s, and a link waits for 2.
The late answers are kept, so a read after those 5 s has the addresses.

A name server that goes down while a command asks for the 40 names does the same. [The recorder](../measurements/every-kind-of-fault.md) found that, with seed 866612.

**Fix.** When a name is late, and none has been found for 400 ms, the device asks again for the one that it found last. Until that is answered, its clock stands still as if it had found none, for at most 5 s.

**A first version** asked again even while other names were being found. That one more question tipped the slow name server of [bug 2241](bug-2241-repeated-look-ups-swamped-a-slow-name-server.md) over, in 4 of 4 runs.

**Cost.** At most one more look-up a second. If all of a device's name servers go silent just as it needs new names, its first refusal comes 5 s later, as a new device's does.

**What is left.** A first name server that always loses the same names still answers for the one that was found. With 10 of the 40 servers' names lost, a read without a relay is refused. A test of the core found that, with [bug 2101](bug-2101-a-dead-name-server-that-is-asked-in-turn.md).
A cache on the device that answers for a dead name server would do the same, which was not tried.

**Tests.** The three cases `2182-…`, of which that of the lost names is expected to fail, and one in `line_clock.rs`.
