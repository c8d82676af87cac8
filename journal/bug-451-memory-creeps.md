# Bug 451: a node's memory creeps in a long run

**Open.** Found again by the tester who checks the promises, in a review made within the project, apart from the code. [The long day](long-day.md#memory-that-the-allocator-keeps) had seen it too.
These are the medians of each quarter of two runs of `promises/run --long` at `953137a`, with seed 851632, in MB, on an overloaded machine:

| | Largest server | Librarian | Relay |
| --- | --- | --- | --- |
| 30 minutes | 40, 49, 81, 106 | 90, 115, 133, 150 | 45, 50, 56, 61 |
| 25 minutes, with `MALLOC_ARENA_MAX=2` and no browser | 35, 38, 43, 44 | 57, 72, 86, 99 | 36, 43, 48, 52 |

**The cause** on a server is mostly the allocator. The librarian grows either way. Its caches of volumes and manifests may take 80 MiB and were probably still filling, but its heap was not looked at.

The second run was an experiment, and no check of the promises. It broke those that the first broke, and three paused servers ended on a hang-up signal, probably because it was started in the background of a shell that ended.

**No fix has been made.** Fewer arenas put threads behind shared locks, and that cost has not been measured. The recorder's check `creep` shows the bug, but takes too long to be among the tests.
