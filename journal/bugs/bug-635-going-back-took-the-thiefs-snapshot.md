# Bug 635: going back to retired servers could endorse the thief's snapshot, without its pieces

**Fixed.** Found by a tester of the operators' tools, in a review made within the project, apart from the code, on real processes.
After `replace-root --stolen --abandon-writes` every read was refused until `give-up`, part of the log was lost, and so was a document that the thief had purged on its own cell alone.
That happened in 3 of about 10 runs with no fault, and in 5 of 5 with one of the thief's servers paused.

**Cause.** The thief's servers hear of the new root key first, and then let ours in again. Ours still had the thief's roster, took the newest head from its servers, and applied it.
A moment later their roster no longer listed the only cell that had the pieces. The tenant endorses what most have applied.

**Fix.** A server that its roster does not list asks nobody for heads. It still takes a librarian's commits, so that writes go on while a retirement is published.

**Test.** `revocation::a_retired_server_takes_no_later_snapshot_from_those_that_replaced_it`, in the simulation, fails without the fix.

**Limit.** A thief of the root key can write to our servers, and purge there, until the key is replaced. This fix does not change that.

**Cost.** None.
