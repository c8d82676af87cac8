# Bug 1372: a read of a burst was refused on a relay's outdated word

**Fixed.** Found by the simulation, once other fixes had changed how its dice fall. `a_burst_is_refused_nothing_through_eight_relays_before_slow_servers` had one read refused, in seed 4 of 24.

**Cause.** The read's first relay turned it away at 3.0 s, and its hedge at 3.7 s. The hedge's second try was turned away at 6.7 s. That made two witnesses of overload, though the first relay's queue had long been worked off.

**Fix.** If nothing else is running, a relay whose refusal is older than a whole queue's wait is tried again, once. That read was then served at 7.7 s. The rule goes by the relays' replies and their times alone. It goes on from [bug 50](bug-50-a-burst-was-shed-too-early.md).

**Tests.** That one, unchanged, and `a_relay_that_was_full_a_whole_wait_ago_…`.

**Cost.** Under lasting overload, a read that two relays each kept for 3 s may be refused 3.3 s later than before, and sends one more set of queries.
