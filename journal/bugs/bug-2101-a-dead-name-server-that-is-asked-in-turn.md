# Bug 2101: a dead name server that is asked in turn passed for an outage

**Fixed, but for a small chance.** Found by a test of the core, made within the project. A device had two name servers and `options rotate`, and one was down. With every node up, 15 of 16 commands were refused: reads, writes, `log` and `export`.

**Cause.** Half of the names came at once, so [the line's clock](bug-1151-silent-name-servers-stopped-writes.md) took the name server for sound. The other half took 5 s, and a link waits for 2.

**Fix.** That of [bug 2180](bug-2180-a-name-server-came-back-during-a-read.md): a late look-up is repeated up to five times, and each has a new chance of the live name server.

**What is left.** At worst one name in 64 is still late. A read can spare six servers, but a write to an only librarian would then be refused. A name server that always loses the same names is [bug 2182](bug-2182-an-open-reader-does-not-wait-for-names.md).

**Test.** The case 2101.

**Cost.** That of bug 2180's fix.
