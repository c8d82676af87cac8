# Bug 490: the test of torn writes sometimes tore nothing that was needed

**Fixed.** The fault was in the test.

**How it showed.** The developers saw `recovery::disks::torn_writes_are_found_at_the_next_start` fail in one of four whole runs, with "server 0 came to no harm".
That is the test's check that its own damage took effect, made before any server is started again.

**Cause.** It tore the 12 newest files. These usually include both heads. A commit that gathers many writes has ten or more pieces and volumes of its own, so the older head
and all that it needs stayed whole. To see this, a server was paused 1,500 times under the test's load, with the librarian held for 2.5 s now and then. In 40 of the pauses a head was not
among the 12 newest files, and each of those 40 folders was still whole after they were torn. Without holding the librarian, none of 4,000 pauses was like that.
The folders of the run that failed were not kept.

**Fix.** The test tears the 12 newest files as before, and also any others back to the older head. So it never does less damage than it did. Its load, timing and checks are unchanged.

**Cost.** None.
