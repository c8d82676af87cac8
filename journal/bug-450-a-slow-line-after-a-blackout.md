# Bug 450: after a blackout, a reader on a slow line was refused for 8 s

**Open.** Found by the tester who checks the promises, in a review made within the project, apart from the code, with seed 389461 at `953137a`. Every node was killed, and 34 servers and both relays came back.
The reading room on a line of 2 Mbit/s was then refused three times, from 1.7 to 8 s later, with word of an outage. About 320 other reads were answered meanwhile. The machine was overloaded.

**The cause is not known.** The refusals were those of a pin without a relay. Forty handshakes may have filled the line while the relays' links were still down. One more run of that episode, with seed 145532, kept every promise. Two others, with 647427 and at `d832f0b` with 716440, showed it again.

**It has no test that is expected to fail,** since nothing yet shows it every time, and the simulation's lines carry no handshakes. No fix has been tried.
