# Bug 1367: a purge makes an open reader's long reads of other documents fail

**Open,** and no fix has been tried. Found in a record of requests under load, made within the project. For half a second after a long document is purged, long reads are told that no answer came in time.

**Cause.** The purge ends the lease on the snapshot before. `NetworkHalf::retrieve` then spends all three tries on the head that it follows, and drops the newer one that `Refusal::Expired` brings. The case `1367-…` shows it.
