# Bug 1151: silent name servers stopped writes, and a dead one passed for an outage

**Fixed.** Found by a review of the outside services, made within the project. With three operators' names unanswered, every `put` was refused. With a reader's first name server down, every `get` was.

**Cause.** A dial gave up on its look-up after 2 s, and began another. The abandoned one kept, for 20 s, one of the 32 threads that a node's disk also needs. An answer that came after 5 s was thrown away.

**Fix.** `transport/names.rs` keeps one look-up under way for each host, on a thread of its own, and uses the last addresses meanwhile. A device that has found no name yet stops [its clock](bug-1153-a-slow-line-passed-for-an-outage.md) for up to 5 s.

**Not chosen:** an asynchronous resolver such as hickory. Those read `resolv.conf` and `hosts`, but not `nsswitch.conf`, so names from mDNS, a directory or some VPNs would stop working. None was tried.

**Cost.** A thread for each silent host, until the system gives up. A device whose name servers are all silent is refused some 7 s later. Its message still does not say that a name was the cause.
One that finds some names in `/etc/hosts` does not wait for the others.

**Tests.** The two cases `1151-…`, and the one in `names.rs`.
