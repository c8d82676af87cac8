# Bug 1891: a live relay that came fifth cost a roll call of all 40 servers

**Fixed, by undoing its cause.** Found by a check of an attempt at [bug 1764](bug-1764-silent-relays-put-off-a-refusal.md), made within the project. No release had it. With four relays of five paused, at 400 kbit/s, 7 of 36 reads took over 6 s where the slowest had taken 4.

**Cause.** A relay that had only just been dialled counted as silent.

**Fix.** `729b015a` takes the early roll call out, so bug 1764 is open.

**Test.** None of its own, since the code is gone.
