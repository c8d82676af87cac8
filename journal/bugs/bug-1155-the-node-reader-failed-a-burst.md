# Bug 1155: the Node reader failed a burst

**Partly fixed.** Found by a review under load, made within the project. Of 600 reads at once, 69 to 98 were refused.

**Cause.** The secret half takes one step at a time. The wait for it counted against the relays, so reads were hedged, which lengthened the queue.

**Fix.** `turnstile.rs` lets 8 plain and 8 long retrievals begin at a time, before their clocks start. Those that wait share a refusal for an outage. A place is given back before anything is decoded.

**Cost.** A distant reader makes at most 8 reads in a round trip.

**What is left.** None is refused now, but on starved cores the last of 600 took 63 s, where the case allows 30. On busy cores the case has also failed to set its scene.

**Tests.** The case `1155-…`, and the one in `turnstile.rs`.
