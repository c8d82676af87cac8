# Bug 1373: a library did not start if most servers had their pieces and no head

**Fixed.** Found when the case of bug 1063 failed to set its scene, now and then. It put servers back to their copies from before an upgrade, which have no head files, without waiting for each.
Eight of ten then said "it needs 6, and reaches 9" for good. `28db192e` does the same.

**The cause.** Servers and librarians both began from the heads of a pin quorum. [Bug 1030](bug-1030-a-pilot-never-rebuilt-five-disks.md)'s way round that needed enough heads to rebuild from.

**The fix.** A server without a head takes one from any server or librarian, if the register names it or the commit after it. A librarian that finds too few heads left signs the register's again.
A server takes none if its own manifests, or another's head, go beyond the register, which may then be an old copy. As before, a head alone makes nobody current.

**Limit.** With no head left at all, nothing tells a staged commit from an acknowledged one, so servers that have one beyond the register wait for any server's head files. So do copies without heads that are all older than the register.
If every head file is there and unreadable, none is written over: servers wait until those are mended or removed. The first form of this fix destroyed them, as `files_that_no_server_can_read_…` found.

**The cost.** One more round of calls in each of a librarian's turns that has waited 2 s for heads.

**The tests.** The case 1373, `servers_that_have_lost_their_heads_get_the_registers` and `servers_without_heads_do_not_go_back_to_an_old_register`.
