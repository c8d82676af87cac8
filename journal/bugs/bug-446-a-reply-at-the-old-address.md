# Bug 446: `publish` took a reply at a server's old address for one at its new address

**Fixed.** Found by a tester of the operator's tools, in a review made within the project, apart from the code, on real processes. A roster with 7 mistyped addresses was put in force, and every read and write was refused with 40 servers up.

**Cause.** The nodes of both rosters were asked together, and their replies were filed by key alone.

**Fix.** A node that stays is asked only at its new address.

**Test.** `a_reply_at_a_servers_old_address_does_not_show_that_it_runs_at_its_new_one`, which fails without the fix. The first case is now refused before anything is published.

**Cost.** No more than 6 servers of a cell can be published at addresses that do not work yet.

**Tried again.** Another tester, in a review made within the project, apart from the code, tried to break this on real processes. It held with 6 and 7 mistyped, 8 swapped and 40 renamed. A mistyped address of the only librarian still drew only a warning: that is [bug 501](bug-501-a-mistyped-librarian.md).
