# Bug 509: `restore --writer` passed over a thief's deletion once a later forgery had been removed

**Fixed.** Found by a tester of the operator's tools, in a review made within the project, apart from the code, on real processes. A thief deleted a document and put a forgery under its name. The admin undid the forgery, and then all from an earlier entry on.
That exited with 0 and left the document deleted.

**Cause.** An admin's removal was taken to cancel every earlier write to the name.

**Fix.** It cancels only those since the name was last empty.

**Test.** `removing_a_forgery_does_not_hide_the_deletion_that_made_room_for_it`, which fails without the fix. The first case now brings the document back.

**Cost.** None.
