# Bug 670: a repeated `publish` vouched for old copies by their snapshot's number

**No longer applies:** [a cell that starts all at once waits](../decisions/cold-starts.md), and the tenant vouches for no server.

**Fixed.** Found by a tester, in a review made within the project, apart from the code.

**How it shows.** A cell comes back from copies older than its replica, with a librarian and a register as old, and commits until its number has reached the replica's. It then hears of the replica, cannot reach it, and waits, as after [bug 512](bug-512-copies-from-before-a-replica.md).
Repeating `tenant publish` released it, though it lacked the replica's writes.

**Cause.** The command compared only numbers.

**Fix.** It vouches for a server only if the added cell has no snapshot yet, or the server's head is that very snapshot.

**Test.** `a_server_that_is_further_on_in_another_history_is_not_vouched_for`, among the tests of `publish`, fails without the fix.

**Cost.** While writes go on, a repeated `publish` may not vouch for a server that is current. If that was waiting, it waits until it has heard from the replica.

**Limit.** Once such a cell does reach the replica, it keeps its own head if that is no lower. The library then has two histories, as after any register that was set back.
