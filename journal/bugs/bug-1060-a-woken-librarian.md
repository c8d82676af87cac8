# Bug 1060: a librarian that woke sealed for a removed member

**Fixed.** Found by a review of the keys, made within the project. It was paused through a removal, and the next servers that it asked for news were down. It also took a revoked writer's writes.

**The cause.** Servers staged a commit under any roster. Refusing had been ruled out, since a commit that the register holds must be staged again whatever its roster.

**The fix.** Servers refuse a commit under an older roster than theirs, and the librarian fetches the roster from whoever refused. Its waiting writes are then let in anew. Staging again has a request of its own, `Restage`.

**The cost.** A commit that is under way when a roster comes is made again. A librarian that cannot get the new roster stops writing.

**The tests** are `woken-librarian-seals-for-a-removed-member.py`, `revoked-writer-writes-through-a-woken-librarian.py` and `a_librarian_that_slept_through_a_removal_commits_nothing_under_the_roster_before`.
