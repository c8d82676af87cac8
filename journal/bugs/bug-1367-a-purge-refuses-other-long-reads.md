# Bug 1367: a purge makes an open reader's long reads of other documents fail

**Fixed.** Found in a record of requests under load, made within the project. For half a second after a long document was purged, long reads were told that no answer came in time.

**Cause.** The purge ends the lease on the snapshot before, which pins admit until the purge has settled. `NetworkHalf::retrieve` spent all three tries on that head, since it was the one that it followed.

**Fix.** A retrieval that has lost a lease takes neither the followed head nor a relay's unless it is later, and so goes by the newest that its pin shows. If that is still the same, it waits before its last try. None of this depends on the name.

**Tests.** The case `1367-…`, and `a_long_read_just_after_a_purge`, which requires the same calls for every name. **Cost.** One more round trip for such a read.
