# Bug 2254: a read failed verification while servers dropped a head

**Fixed.** A test of two changes of root key in a row failed once in a whole run, and then passed 40 times alone. The read just after the second change exited with 5. The cause was found by reading.

**Cause.** A roster that endorses a snapshot can give up the head that servers have. A server adopts the roster at once, but drops the head at its next turn of gossip, up to 250 ms later.
In between it attested to a head that its own roster disowns. If most servers did, the pin looked forged. The same happened to a reader or relay that had the roster before the servers.

**Fix.** A server does not attest while its roster gives up its head, and says that it is behind. Whoever collects attestations takes an invalid one from a server with an earlier roster for the same.
Both ask again, as for any server that is behind. That happens in the pin, before any answer is opened.

| Considered | Why not |
| --- | --- |
| Drop the head when the roster is adopted | That takes two writes to disk, so the moment would only be shorter |
| Repeat a read that failed verification | A retry would then depend on how decoding went |

**Test.** `a_read_while_the_servers_drop_a_head_that_the_tenant_gave_up_is_no_failed_verification` in the simulation. Without either half of the fix it fails with that very error. The first failure itself was not seen again.

**Cost.** None in a usual pin. Servers that keep an earlier roster and a head that the reader's does not uphold now make it time out, where it reported a failed verification.
