# Bug 1314: one upload got old copies served, although a relay or a librarian ran on

**Fixed.** Found by a check of the storage's fixes, made within the project. It got round the fix of [bug 1020](bug-1020-a-restarted-librarian-vouched-for-old-copies.md), and `28db192e` has it too.

**How it showed.** The disks and the register went back to a backup, and reads were rightly refused. A writer on a new device stored a document, and new readers then got the replaced versions.

| Cause | Fix |
| --- | --- |
| Servers withheld their word from readers, but took commits | A server acknowledges no new commit until it is current. One that is in the register already can still be staged again |
| A reading was compared with what others had seen by its number alone | With equal numbers the hashes must agree |
| A relay or librarian that was paused or cut off at the start was never heard, and then followed the old copies | It sends `Remind`, with the last head that it knew most servers to have, to each server that has started again. The server looks for it in its history, and doubts again while it is lacking |

**Rejected.** Having a librarian ask the others before its first commit: that is a second copy of the servers' rule, and misses whoever is away.
Having servers store the head that they are reminded of: that does nothing once the other history is as long.

**The cost.** One request for each server's start and each relay or librarian. A write just after a blackout waits for the servers. A commit that a blackout interrupted, and that must be staged again, takes 3 s longer.
A relay that holds a signed head which lost can now stop reads at any time, and not only at a cold start.

**Limit.** While the one node that knows better is away, this is [bug 1301](../decisions/cold-starts.md#what-is-left). Old copies answer until it has reached them, about two seconds after its return.
If their history has grown longer than the true one by then, that moment comes again when all of them restart.

**The tests.** The case 1314, also with `relay`; `no_upload_gets_old_copies_served_while_a_relay_or_a_librarian_has_run_on`; and `one_that_was_away_meanwhile_stops_old_copies_…`.
