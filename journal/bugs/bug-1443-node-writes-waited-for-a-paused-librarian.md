# Bug 1443: Node's writes waited minutes for a paused librarian

**Fixed.** Found by a review of the fixes for slow lines, made within the project. Of 16 puts at a time, 13 were left in doubt after 15 to 88 s, with two of three librarians up.

**Cause.** Those fixes let a front be silent for as long as a slow line needs for all of the device's requests.

**Fix.** That is undone: a request has the time of its own bytes, and probes show whether the front is alive. In the case `1443-…` all are stored within 12 s.

**Cost.** A line so full that no probe returns in 2 s fails a small request. A large one still gives a paused librarian a second for each 32 KiB.
