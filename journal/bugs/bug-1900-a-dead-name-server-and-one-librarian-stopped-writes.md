# Bug 1900: a dead name server and one librarian down refused every put

**Fixed.** Found by a test of the promises, made within the project. The first of a writer's two name servers was silent, and the first of three librarians was down. 15 of 15 puts were told that no librarian can be reached.

**Cause.** Each name took 5 s. [The fix of bug 1151](bug-1151-silent-name-servers-stopped-writes.md) stops the line's clock for that, but a write's patience went by the wall clock. The first librarian's name used it all up.

**Fix.** That patience goes by [a stopwatch](../../crates/protocol/src/line_clock.rs) that leaves out the wait for a name, once the name is found, and if none was ever found quickly. A device whose name servers are all silent is refused as soon as before.

**Cost.** Such a writer waits 5 s for each librarian that it tries. So its refusals are later: a check of the fix measured 8.2 s in an outage and 17 s with no librarian, where both had been just over 5.

**Limit,** by reading. Once a librarian has refused, the write goes by the wall clock again ([bug 2050](bug-2050-node-refused-a-burst-of-puts-late.md)), and the wait for names counts after all.

**Tests.** The case 1900, and the one in `line_clock.rs`.
