# Bug 634: a server that started on damaged volumes passed for whole

**Fixed.** Found by a tester of the core, in a review made within the project, apart from the code, on real processes.
Seventeen servers were moved one at a time, each with a copy that had cut its volumes to nothing. `node wait` and `/ready` passed for each, and the log and every earlier version were then lost.

**Cause.** A start checked the pieces of stripes, and took each volume's name for the volume. The scrub reads volumes last, over an hour later for a shard of 4 GB.

**Fix.** After a start a server reads every volume that it needs, and counts those that it has not read among its missing pieces. It answers queries meanwhile.

**The second fix.** A tester of the first found that a server which waits for another replica applies no snapshot, and so read nothing. `publish --gone` then retired the only cell that had the log.
Such a server now reads the volumes of its head when the tenant asks what it lacks, and names those that are damaged or still unread. A running one also counts unread volumes as lacking, to the tenant and to peers that would let go of older pieces.

**Tests.** `losses::a_server_that_starts_on_damaged_volumes_mends_them_before_it_passes_for_whole`, in the simulation, fails without the first fix.
`old_copies::servers_that_wait_for_another_replica_do_not_take_…` and the server's `a_piece_that_has_not_been_read_…` fail without the second.

**Cost.** `node wait` and `/ready` wait until the server's part of the archive has been read once, which is up to 10 GB by default. That was not timed at full size.
With a large archive, `publish --gone` is refused until a waiting cell has read it, and must be repeated.
