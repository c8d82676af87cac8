# Bug 1892: a direct read on a full line never finds that a connection has died

**Open.** Found by a review of the fixes to reads, made within the project, on real processes. With the relay and 6 servers paused, a read on 2 Mbit/s takes 15 s. About one in five instead ran on, and was refused after 287 s. The 34 other servers were up throughout.

**Cause.** The servers' system had given up one to three connections, and the reader was not told. No silence counts on a full line, as in [bug 1446](bug-1446-a-full-line-puts-off-a-refusal.md). The reader keeps the line full by asking the others again, as their sums expire. No fix has been tried.

**The test's part.** The slow line of the cases drops packets in the sender's own queue, which Linux answers by giving up. A router's drops do not do that, though a NAT that forgets a connection does the like. So the case `1153-slow-line-without-a-relay` failed in 1 of 5 runs, by a fault that it did not mean to have.
That line now keeps its connections, and 32 of 32 reads then took 15 s. Its limits and its load are as they were. The reviewer proposed that, and somebody else checked and made it.

**Test.** The case 1892 has the line that loses connections. It shows the bug in most runs.
