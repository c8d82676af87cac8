# Bug 423: a server whose disk hung called itself ready

**Fixed.** Found by a tester of the promises on real processes, in a review made within the project, apart from the code.

**How it showed.** The syncs of 6 servers were held. They stored no commit and answered no query, yet `/ready`, `doctor` and `status` counted them as sound, and promised 6 more failures to spare.

**Cause.** A server takes a head only once it is on disk, so it never saw that it was behind. Only an error made a disk count as bad.

**Fix.** It is `blocked` while a write has been under way for twice a reader's deadline, 8.8 s.

**Test.** `a_server_whose_disk_hangs_does_not_call_itself_ready`, which failed without the fix.
In the first case, on real processes, none of the six is ready, and `status` says that no failure can be spared.

**Cost.** A disk that is only very slow shows as blocked until its write returns. A hung disk that nothing writes to is not noticed.

**Tried again.** Another tester, in a review made within the project, apart from the code, tried to break this on real processes. A disk that hung only in a read still looked ready, since the scrub holds the head's lock while it reads. The scrub's reads are now timed too: `a_server_whose_disk_hangs_only_in_reads_does_not_call_itself_ready`.
With 8 hung disks, `doctor` said that retrievals were refused while they were answered.
