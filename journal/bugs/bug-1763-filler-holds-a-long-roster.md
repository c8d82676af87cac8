# Bug 1763: filler holds a long roster's download, and the first read fails

**Open.** It was left by [the design](../decisions/fetching-a-roster.md#what-is-left) of that download.

**Cause.** A long roster comes from one node at a time, since copies that share a slow line would all be late. A hostile node that sends 16 KiB of filler a second passes for such a line, and keeps its turn for 30 s. The read has 20.

**Why it stays.** No fix was tried. The roster is signed as a whole, so nothing tells filler from it before the last byte.

**Test.** `known_bug_1763_…` in the simulation's `lateness.rs`.
