# Bug 541: a server that could not write kept every later commit in memory

**Fixed.** Found by a tester of the core on real processes, in a review made within the project, apart from the code.

**How it showed.** A server's disk went read-only, and it grew by 270 KB with each write, from 27 to 129 MB in 40 s.

**Cause.** A staged commit stays in memory until it is applied or has lost. A server that cannot store a head applies nothing.

**Fix.** A server whose disk fails or hangs, or that is on a fork, refuses a commit that is over 16 beyond the last that it applied. It could not have acknowledged that commit's head anyway.

**Test.** `a_server_that_cannot_write_does_not_keep_every_commit_in_memory` failed without the fix. In the first case the server now stays at 35 MB. A disk that hangs and a fork were not tried.

**Cost.** Once its disk works again, such a server fetches those pieces, where it had them in memory.
