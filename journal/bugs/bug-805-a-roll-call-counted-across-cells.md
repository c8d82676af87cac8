# Bug 805: a roll call counted servers across cells

**Fixed.** With two replicas and four of ten servers paused in each, a read was refused after 5.5 s, not within 5. Seed 147 of the family with long documents showed it.

**The cause.** The reader's own roll call counted the shares that were up in any replica: nine, which is enough to retrieve. But a pin takes seven servers of one cell, and each had six. So it took a true outage for a false one, and tried the servers again.

**The fix.** The roll call shows enough servers only if some cell can also make a pin.

**Cost.** It asks every replica's servers for their status at once, not one after another. With one cell it makes the same calls as before. The seed is its only test.
