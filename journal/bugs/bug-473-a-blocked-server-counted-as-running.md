# Bug 473: a blocked server ended a replica's wait, though it was waiting too

**Fixed.** Suspected by a tester of the fixes to storage, in a review made within the project, apart from the code, and then shown in the simulation. Two of three replicas came back from old copies, and the disks of one were full.
The other then served replaced bytes, which [bug 14](bug-14-replica-from-old-copies.md) had ruled out.

**Cause.** Any state but `starting` was taken to mean that a server had made sure of its head. But `blocked` goes before `starting`.

**Fix.** A server must also have applied a snapshot, which it does only once it has made sure.

**Test.** `a_replica_from_old_copies_does_not_take_the_word_of_a_blocked_one_that_is_waiting_too`.

**Cost.** None, but for the wait that was meant.

**The audit.** Since bug 14's fix, its scenarios with many replicas let the emptied replicas stay up, rebuild and answer, so they no longer showed that 34 servers of one hold everything.
The emptied ones are now killed before the reads, and get their own disks back. One run on an overloaded machine got through that part, and was refused reads in others.
