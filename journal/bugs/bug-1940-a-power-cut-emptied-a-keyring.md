# Bug 1940: a power cut could empty a device's keyring

**Fixed.** Found by a test of the storage, made within the project. A device that had just fetched new keys and lost power could come back with an empty file in place of both rings. It could then read nothing until a librarian ran.

**Cause.** The keyring was written without a sync, like the catalog. But any server gives the catalog again, and reads are meant to go on while no librarian runs.

**Fix.** It is written durably, like the roster that it belongs to.

**Test.** `a_keyring_outlasts_a_power_cut`, on a store that empties what was not synced. The finder's case, with ext4 shut down without a flush, passes too. **Cost.** One sync each time that the keys change.
