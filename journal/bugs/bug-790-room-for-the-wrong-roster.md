# Bug 790: `publish` added a cell whose roster too few servers could store

**No longer applies:** [a cell that starts all at once waits](../decisions/cold-starts.md), and reads go on whether or not servers can store a roster that adds a cell.

**Fixed.** Found by a tester of the sixth fix of [bug 512](bug-512-copies-from-before-a-replica.md), in a review made within the project, apart from the code, on real processes.
With 4,096 bytes free on each server, `publish` filed a roster that added a replica. Relays took it and no server could, so every read through a relay was refused.
With 19 servers full it was filed too, and the loss of one of the other 21 then refused every read.

**Cause.** A server showed that it had room by storing its own roster again, which took one block where the new one took two. And 21 servers, which is all that `publish` asked for, make a pin only while every one is up.

**Fix.** A server that is offered the draft also writes it to a scratch file beside its roster, and removes that. `publish` needs 27 servers of each older cell: a pin's 21, and the 6 that may go down.
It does not ask for 34, since with 6 down any server that is a commit behind would then stop it.

**Tests.** Among those of `publish`, `a_server_with_room_for_its_own_roster_but_not_for_a_new_cells_says_so` fails without the scratch file's check.
`no_cell_is_added_unless_…` had let 21 pass. It now demands that 21 and 26 do not and that 27 and 34 do, and fails without the fix.

**Cost.** One more small write on each server when a cell is added. With 21 to 26 servers of a cell in reach, `publish` files nothing, where it filed the roster and then failed. No format or message changes.
The room is not reserved, and `publish --gone` skips the check, as before.
