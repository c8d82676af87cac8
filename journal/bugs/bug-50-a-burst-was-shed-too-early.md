# Bug 50: a burst was shed although it would have been served in time

**Closed in the simulation,** as the last part says. The audit's burst on real processes has not been run since.

[An earlier change](../decisions/even-queues.md#the-burst) had removed most of it, but with four relays one seed in about 20 still had one read of 439 refused.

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
| And a relay always lets 16 wait | Not run | 3, in 2 seeds |
| And 32, as chosen | Not run | 0 |

Holding hedges back as soon as most of a relay's places are over a round old gained little: 26 in 8 seeds against 31 in 10, with an earlier form of the rule. It was dropped.

With eight relays there was a second cause: two of a reader's relays shed at once. At the worst of a burst a relay has 4 places and each read takes 3 s, so it cut its queue to 4, though a second later it served three times as quickly.
A relay now never cuts its queue below 32. We chose that number on these seeds, and then tried 24 new ones, which had nothing refused either. The longest wait in all 48 was 7.0 s.
The cost is that a small library under lasting overload refuses more of its reads after 3 s, and fewer at once. A read whose hedge gets another try may be refused 3.3 s later than before.
