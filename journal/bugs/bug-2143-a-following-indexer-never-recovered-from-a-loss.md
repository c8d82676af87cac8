# Bug 2143: after a declared loss, a following indexer reported a fork at every round

**Fixed.** Found by a test of the operator's tools, made within the project. Its loss had been accepted, and still no new document became searchable until it was restarted.

**Cause.** It drops its catalog in a new epoch, but looked for one only after it had brought that catalog up to date. That is the step that fails.

**Fix.** It looks after a failure too, and then fetches a whole catalog.

**Test.** The case 2143.

**Cost.** Not measured.
