# Bug 1374: splitting a bucket could overfill one of its parts

**Fixed.** Found by seed 27 of the simulation's look-ups, where nodes panicked, once the fix of bug 1111 had given more names a second entry.

**Cause.** A name's entries stay together, so each part may fall three short, and the later parts take those on. A quarter of a bucket was spare for that. With the usual slots that is 175 entries, and always enough. With the smallest it is 5.

**Fix.** A part that is too full is split again. Every layout that was valid stays as it was, so stored directories keep their roots. It costs nothing.

**Tests.** That seed, and `a_split_overfills_no_small_bucket_…`.
