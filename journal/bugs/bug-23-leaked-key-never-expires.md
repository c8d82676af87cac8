# Bug 23: a leaked sealing key never expired, since a relay could replay its offer

**Fixed.** A relay that handed out five offers of keys which had leaked long before named the slot of every retrieval through it, and the reads succeeded.

**Cause.** An offer had no date, and a reader took any valid one. It also kept a key for as long as its relay told it of no other.

**Options.** Dates, checked against times that the pin's servers attest, would turn a server with a wrong clock into one that is down, which the tests of keys forbid. Only 21 servers
attest, so their attestations cannot carry all 40 keys.

**Fix.** For each key that a reader lacks, the relay has a server of that share sign its offer for the nonce of that reader's pin (`GetOffer`). Both readers take no other. They drop all
their keys after 45 minutes, and use neither a key nor a set that is sealed to it for more than 50. A wrong clock only has a reader ask sooner.

So a key is of use for at most 50 minutes after a server last offered it, which as a rule is before that server erases it. A server that is cut off from its cell offers its key to the
end of its life, and then those minutes come on top. Whoever has a server's *signing* key can offer keys of their own until it is replaced, as before.

**Tests.** In the simulation, `a_relay_cannot_replay_the_offers_of_keys_that_leaked_and_have_expired`, which is the first case with offers from a real pin, and
`a_reader_stops_sealing_to_a_key_although_its_relay_hides_the_next`. In TypeScript, "nothing is sealed to a key whose offer was made for another pin", and two more `bad_offers` in the vectors.
The first case failed when the bug was found, and these were not run without the fix. Four older tests in which a party forges or repeats an offer now sign it for the pin's nonce, so that it still takes effect.

**What failed.** At first a relay sent a new device's catalog ahead of a pin that was still waiting for offers. `a_relay_sends_no_part_ahead_of_the_pin` caught that.

**Cost.** A new request and a new signed statement (part of version 3). A reader's first pin, and one every 45 minutes, costs a call to each of 40 servers. It waited up to 200 ms more for the slowest,
or 2 s if fewer than 32 have answered. It counts as one retrieval against the reader's rate, so a one-shot `get` counts as two. A reader has no key for a server that was out at that pin,
until a later pin, so a set that it prepared meanwhile may need a second try.

That wait was too short, which was [bug 340](bug-340-a-first-pin-lacked-keys.md). For a while the wiretap passed over empty queries because of it, and it no longer does.
The fix also caused [bug 246](bug-246-servers-saw-the-nonce-of-a-pin.md).

**Tried again.** A review made within the project, apart from the code, read both readers for pins that overlap, a relay that delays or withholds offers, parked sets and reading without a
relay, and the older tests that were changed. It found no way to have an expired key used, and ran no case of its own.
