# Bug 370: `restore NAME` brought back an older version than the last, if the log had lost pages

**Fixed.** A relative of [bug 233](bug-233-an-upload-in-lost-pages.md), found by reading.

**How it showed.** A document was replaced twice, and the page with the second replacement was given up. `restore NAME` then put back the first version in place of the second, and exited with 0.
Or it said "It is restored already" of a name that had been deleted in those pages.

**The cause.** It took the last entry that is left for the last that there was.

**The fix.** If entries are lost after the one that it would undo, it restores nothing, and asks for `--before`. What `give-up` calls `older` is logged after the loss, and comes back as before.

**The test** is `restoring_a_name_takes_no_entry_for_the_last_if_later_ones_are_lost`, which was seen to fail without the fix.

**The cost.** After such a loss, a change from before it can be undone only with `--before`.

**Tried again.** Another tester, in a review made within the project, apart from the code, tried to break this on real processes. It held.
