# Bug 424: seven servers from old copies filled their disks and never healed

**Fixed.** Found by a tester of the promises on real processes, in a review made within the project, apart from the code.

**How it showed.** Every document had been replaced since the copies were made, and the disks had room for one and a half shards. The seven stayed `blocked`, and in the end writes were refused. Six healed in 4 s.

**Cause.** Since the fix for [bug 2](bug-02-removal-on-a-timer.md) an old piece stays until 34 servers hold what replaces it. Only 33 did, and none of the seven had room to become the 34th.

**Fix.** A server whose last write failed for want of room, and that has every piece of its newest snapshot in memory, lets old pieces go on the word of 24 servers, which is what it takes to rebuild.

**Test.** `servers_from_old_copies_heal_on_disks_that_have_no_room_for_two_shards`, with one more than may be down and with as many as the code can spare. It failed without the fix.
In the first case, on real processes on one core, all seven were ready in 3 s. One of the 25 puts after that was refused, which was not traced.

**Cost.** Such a server has no margin for liars in that evidence. If some of the 24 lie and the new version is then lost, `give-up` may find no earlier one, provided that 17 servers had full disks.

**Tried again.** Another tester, in a review made within the project, apart from the code, tried to break this on real processes. 16 old copies on full disks healed in 3 s. Liars and slices were not tried.
