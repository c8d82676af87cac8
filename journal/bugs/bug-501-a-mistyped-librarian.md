# Bug 501: a mistyped address of the only librarian was published

**Fixed.** Found by a tester of the fix of [bug 446](bug-446-a-reply-at-the-old-address.md), in a review made within the project, apart from the code, on real processes. `publish` exited with 0 and a warning that the librarian would hear from its peers, and the next `put` exited with 7.

**Cause.** Only the servers had to answer.

**Fix.** A roster that lists a new librarian or address is refused if none of its librarians answers while one that it drops does. With the librarian down everywhere it goes ahead, so no revocation or recovery waits for one.

**Test.** `the_only_librarian_that_answers_is_not_moved_to_an_address_where_none_does`, which fails without the fix. The first case is now refused, and writes go on.

**Cost.** The only librarian must move before its new address is published, or be stopped.
