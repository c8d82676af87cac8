# Bug 762: the TypeScript reader was refused when two relays restarted in turn

**Fixed.** Found by a tester, in a review made within the project, apart from the code, with seed 120854 and then on its own.

**How it showed.** The second relay was stopped as soon as the first was ready again. On a line of 150 ms each way, reads ended in "the library cannot be reached" in 8 rounds of 10, though one relay was always ready.

**The cause.** Each relay got one try in an operation, and each could be away just then, as librarians could in [bug 562](bug-562-settling-asked-each-librarian-once.md). The Rust reader turns to the servers at that point.

**The fix.** If there are several relays and the link to each has failed, each gets one more try within the deadline, with fresh queries. Any other refusal ends the operation as before. None of this depends on the name.

**Test.** "a read goes on although each relay is restarted just when it is asked", in [`faults.test.ts`](../../web/reader/test/faults.test.ts), failed without the fix. In the first case no read then failed in 10 rounds.

**Cost.** With every relay gone, each is asked twice. If they are silent, the refusal can come at the deadline, where it came after about 2 s.
