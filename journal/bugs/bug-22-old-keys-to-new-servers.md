# Bug 22: a server handed its past sealing keys to any key that a later roster listed

**Fixed.** A thief of the root key, or an operator who traded a share, could fetch the keys of the last two hours, and with a relay's recording name what had been read.

**Cause.** A server gave every key that it held to whoever was a sibling at that moment.

**What was tried first.** `1c2d224` had a server remember the version at which its share last gained a server, and hand over nothing older. That passes the two first cases.
But a server that restarts under the thief's roster remembers no such version. It fetched the old keys from a sibling that had yet to hear of that roster, and passed them on.

**Fix.** Each key carries the hash of the share's servers at its making, and is handed over only while the giver's roster lists exactly those. The reply is also dropped if the
roster changed between the check of the caller and the choice of keys.

**Test.** The simulation's `old_keys`. Its two first cases pass with either fix. `a_server_that_restarts_passes_no_earlier_key_on_to_a_newcomer` failed with the first alone.

**Cost.** 32 bytes more for each key between siblings (part of version 3). A share now also makes a new key when it loses a server, and a set that was parked before
may then need a second try if a sibling restarts.

**Tried again.** A review made within the project, apart from the code, read what is handed over after a restart, a trade of shares, a roster that changes during the call, and keys that a
hostile sibling has labelled. It found no way to an earlier key, and ran no case of its own.
