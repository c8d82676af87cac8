# Bug 1315: a pilot with four empty disks and one server down did not rebuild

**Fixed.** Found by a check of the storage's fixes, made within the project. It is the rest of [bug 1030](bug-1030-a-pilot-never-rebuilt-five-disks.md).

**How it showed.** Five sound disks were up, but reads were refused, and the empty servers said that they needed 6.

**The cause.** They waited for the silent server, which might have had a newer head.

**The fix.** The register says that it has not, as for [bug 1373](bug-1373-most-servers-lose-their-heads.md). That takes a librarian, which so few running servers need anyway.

**The tests.** The case 1315, and `empty_disks_are_rebuilt_while_others_are_down`.
