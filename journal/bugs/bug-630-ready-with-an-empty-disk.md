# Bug 630: `/ready` passed for a server with an empty disk

**Fixed.** Found by a tester of the core, in a review made within the project, apart from the code, on real processes.
A script replaced disks six at a time, and went on as soon as each `/ready` gave 200. That destroyed a library of 48 documents, in 3 runs of 3. With `node wait`, or with 9 stripes, nothing was lost.

**Cause.** A server counts as ready while it lacks two pieces for under 400 ms, and any number of volumes that are not overdue, since those of a commit may be on their way. That also held just after a start.

**Fix.** Until it has once lacked nothing, a server's status says that it has yet to store what it missed, and `/ready` fails. It answers queries as before.

**Test.** `losses::a_replaced_disk_does_not_pass_for_whole_before_it_has_its_pieces`, in the simulation, fails without the fix.

**Cost.** `/ready` passes up to a second later after a start, and `doctor` warns for as long.
