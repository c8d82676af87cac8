# Bug 1764: many silent relays put off the refusal when everything was down

**Fixed.** Found by [restoring the simulation's limit of 5 s](../measurements/loosened-simulation.md). In the seed 1002403576 of `d2c05fb3`, with four relays and every node out, a read was refused after 5.3 s.

**Cause.** The reader tried the relays in turn, and called the roll only once it had come to the servers. That then takes 2.5 s.

**Fix.** It also calls the roll when nothing has come for 2 s, and it has tried two relays or more and heard none of them. A page does as before, since it cannot ask the servers.

**Cost.** The servers may see such a reader from 2.4 s on, unless an untried relay has answered by then. Before, they saw it once five relays had been tried.

**Tests.** `a_read_is_refused_in_time_when_every_server_and_many_relays_are_silent`, and `but_it_completes_if_only_the_relays_are`.
