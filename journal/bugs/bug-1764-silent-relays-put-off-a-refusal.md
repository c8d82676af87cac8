# Bug 1764: silent relays put off the refusal when everything is down

**Open.** Found by [restoring the simulation's limit of 5 s](../measurements/loosened-simulation.md). In the seed 1002403576 of `d2c05fb3`, with four relays and every node out, a read was refused after 5.3 s.

**Cause.** The reader tries the relays in turn, and calls the roll only once it has come to the servers. That then takes 2.5 s.

**An attempt that was undone.** In `040a8437` it also called the roll when nothing had come for 2 s, and it had heard none of two or more relays. That passed the test and the seed.
But a relay that has only just been dialled is unheard too. A review of the fix, made within the project, paused four relays of five, at 400 kbit/s and a round trip of 460 ms.
A sound read then took 6.5 s where it had taken 3.9, and connected to all 40 servers. That is worse than a refusal which is half a second late.

**Tests.** `known_bug_1764_…` in `stalls.rs`, and `but_it_completes_if_only_the_relays_are`. That allowed 3 s with the attempt, and has the usual 5 without.
