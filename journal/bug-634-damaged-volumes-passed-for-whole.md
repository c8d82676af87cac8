# Bug 634: a server that started on damaged volumes passed for whole

**Fixed.** Found by a tester of the core, in a review made within the project, apart from the code, on real processes.
Seventeen servers were moved one at a time, each with a copy that had cut its volumes to nothing. `node wait` and `/ready` passed for each, and the log and every earlier version were then lost.

**Cause.** A start checked the pieces of stripes, and took each volume's name for the volume. The scrub reads volumes last, over an hour later for a shard of 4 GB.

**Fix.** After a start a server reads every volume that it needs, and counts those that it has not read among its missing pieces. It answers queries meanwhile.

**Test.** `losses::a_server_that_starts_on_damaged_volumes_mends_them_before_it_passes_for_whole`, in the simulation, fails without the fix.

**Cost.** `node wait` and `/ready` wait until the server's part of the archive has been read once, which is up to 10 GB by default. That was not timed at full size.
