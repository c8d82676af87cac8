# Bug 1560: a folder's outcome is unknown while long documents fill the librarian's line

**Open,** and no fix has been tried. Found by a review of the core, made within the project. At 100 Mbit/s, `put` of 600 short files exited with 7 while another device put 40 long ones.

**Cause,** by reading. The `Publish` that settles them has a fixed 3.5 s, and queues behind a commit of wide rows, which `coded_bytes` leaves out of a commit's room. The writer does not try to settle again.

**Test.** The case 1560.
