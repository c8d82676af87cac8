# Bug 50: a burst was shed although it would have been served in time

**Partly fixed.** It is gone from the first cases, and not from slower servers or real processes. [An earlier change](../decisions/even-queues.md#the-burst) had removed most of it, but with four relays one seed in about 20 still had one read of 439 refused.

That read had waited for 3 s at its relay, with 1.4 s left before its deadline. While no more are waiting than can be served in 6 s, a relay now lets them wait for 3.3. Lasting overload is refused as before.
With that, 32 seeds with four relays refused nothing, the one that had failed among them. Holding second tries back for twice as long changed nothing. Allowing 3.3 s always broke the test that no wait in an overload reaches 4 s.

`a_burst_that_can_just_be_served_before_the_deadline_is_refused_nothing` shows it without dice.

**The cost.** At up to twice the capacity the first refusals come 0.3 s later.

**Open.** The audit's `burst`, with all nodes on one processor, still had 155 reads refused. That was one run, on a machine with a load of 116, and the capacity that it measured went from 23 to 49 a second.
So it says little, but [earlier runs](../decisions/even-queues.md#the-burst) failed too, and we have not found why. That scenario does not show it dependably.

**Tried again.** A review made within the project, apart from the code, ran the burst in the simulation with scans half as quick. With eight relays 6 seeds of 8 had 2 to 14 of 195 reads refused, and with four relays 2 of 8 had a few.
So it needs no shortage of processors. `known_bug_50_…` in `overload.rs` shows it. The cause was not traced.

**Four relays, at the usual speed.** With a few more messages before the burst, [one seed of three had 8 of 439 reads refused](../decisions/certified-heads.md#what-failed). So the test that passes has little to spare.

**Traced.** We logged every claim at every relay. Readers favour some relays, so 3 s after the burst the four had 16, 8, 0 and 48 first tries waiting, and the last shed 32.
Most of those were served elsewhere. But 8 had already sent a hedge, which a relay serves after all first tries and keeps for only 2.2 s. Its refusal then counted as a second witness of overload, though that relay would have served a first try in time.
Now a hedge that had no turn gets one more try once nothing else is running.

| Reads refused | Four relays, that seed | Eight relays before slow servers, 24 seeds |
| --- | --- | --- |
| Before | 8 of 439 | 149, in 20 seeds |
| With one more try | 0, and the longest wait was 5.5 s | 30, in 9 seeds |

Holding hedges back as soon as most of a relay's places are over a round old gained little: 26 in 8 seeds against 31 in 10, with an earlier form of the rule. It was dropped.
In what remains, two of a reader's relays shed at once.
