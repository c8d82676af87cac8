# Bug 1364: once the relays were newer than a profile, each command showed its reader to five servers

**Fixed.** Found by a review of the clients, made within the project. After the tenant had replaced its relay, 8 of 8 reads with an earlier profile also called 5 servers. Those learned who read and when, and not what.
The same happened once 13 servers had been replaced.

**Cause.** The servers of the profile are a device's way back from a thief's roster. It asked them before any operation if most relays or many servers were new, and remembered that only in memory.

**Fix.** It asks only when no pin speaks for its roster.

- New relays can only stall, since a pin would show the newer roster. So the operation begins, and the servers are asked beside it if no pin has come in 1.5 s.
- With 13 new servers a pin could be made of a thief's. So the device first asks a relay for one, and counts the profile's own servers that sign for no later roster. Nine are as good as any pin was before.

**Tests.** The case `1364-…`, also with `servers`. The simulation's stories of stolen root keys keep the way back.

**Cost.** A device under a thief's relays finds its way back 1.5 s later. With many new servers, a relay's pin takes the place of five connections.

**Not chosen.** Storing when it last asked. A person who reads every ten minutes would still have been shown each time, and a command would have followed a thief for five minutes more.

**What the design leaves.** Once about half of the servers are newer than a profile, a pin has too few of the old. Nothing but asking them can then tell the tenant's roster from a thief's, until `profile update`.
