# Bug 451: a node's memory creeps in a long run

**Open again.** The fixes below passed a check that allowed a quarter. Servers and librarians [fail a stricter one](../measurements/loosened-recorder.md#memory). No leak was found. With larger slots it was not measured again. Found again by the tester who checks the promises, in a review made within the project, apart from the code. [The long day](../measurements/long-day.md#memory-that-the-allocator-keeps) had seen it too.
These are the medians of each quarter of two runs of `promises/run --long` at `953137a`, with seed 851632, in MB, on an overloaded machine:

| | Largest server | Librarian | Relay |
| --- | --- | --- | --- |
| 30 minutes | 40, 49, 81, 106 | 90, 115, 133, 150 | 45, 50, 56, 61 |
| 25 minutes, with `MALLOC_ARENA_MAX=2` and no browser | 35, 38, 43, 44 | 57, 72, 86, 99 | 36, 43, 48, 52 |

The second run was an experiment, and no check of the promises. It broke those that the first broke, and three paused servers ended on a hang-up signal, probably because it was started in the background of a shell that ended.

**The cause.** We walked the heaps every minute of a run of 15, at `91614a8`.

- A server had 4 to 6 MiB in use from the first minute on, while its heaps grew from 7 to 39 MiB and numbered 25. glibc gives each thread a heap, each keeps the most that it ever held, and the threads that wait for the disk come and go.
- A librarian's use grew by about 2.5 MiB a minute. At the end heaptrack found 30 MB in the archive's items, which is its cache of volumes, and no other place with over 3 MB. That cache counts up to 64 MiB.
- A relay's grew by 0.8 MiB a minute. By reading that is its caches of manifests and checkpoints, which end at 64 and 256 MiB.

The one thing that we found to be without a bound takes a failed disk, and is [bug 541](bug-541-a-dead-disk-filled-the-memory.md).

**The fix.** A node limits glibc to one heap more than it has threads for messages, unless its operator has set `MALLOC_ARENA_MAX`. These runs had the same seed, on four cores of a busy machine:

| | Largest server | Librarian | Relay | The check `creep` |
| --- | --- | --- | --- | --- |
| 15 minutes before, with the librarian under heaptrack | 36, 44, 51, 57 | 83, 100, 120, 130 | 41, 44, 46, 49 | Failed |
| 15 minutes after, in a build for tests | 37, 41, 41, 42 | 66, 74, 84, 92 | 44, 45, 48, 49 | Passed, narrowly for the librarian |
| 11 minutes after, with slots 8 times as large | 49, 53, 59, 65 | 136, 193, 238, 259 | 60, 58, 62, 65 | Failed for the librarian |

**What remained.** In the last run the librarian's cache filled, and its use stayed between 92 and 113 MiB from the fourth minute on. Its heaps grew on to 221 MiB, though by only 3 in the last two minutes.
No run was long enough to show where that ends. We kept the cache then, since `give-up` can save a lost volume from it.

A later run of 30 minutes, at `133d35e` with seed 802792, also failed `creep`, for the librarian alone: 75, 96, 125 and 135 MB. The largest server had 37, 41, 46 and 47, and a relay 45, 52, 57 and 64.
Disks were level, and every other check passed, in 66,405 reads, 9,170 writes and 2,047 faults, the export at the end among them.

**The second fix.** The cache kept every volume of earlier versions that was written, though commits read back only the last few of each shelf, and the end of the log.
It now holds eight full volumes, from 8 to 64 MiB. That is 8 MiB in these runs, and 24 with the usual slots.
In 30 minutes with seed 802792, in a build for tests, the librarian had 71, 86, 92 and 92 MB. The largest server had 40, 42, 45 and 49, and a relay 45, 49, 53 and 54.

That run is no check of the other promises. Its four cores also ran other tests, so it made only 5,798 writes. The TypeScript readers, and no others, broke `prompt` 27 times, `completes-after-change` 22 and `explicit` 14,
with reads that were late or had not ended after 40 s. We put that down to the want of processor time, and did not run it again alone.

**Tests.** `a_server_does_not_grow_a_heap_for_each_thread` failed with the old program, and `volumes_that_lie_still_do_not_pile_up_in_memory` with the old cache. The check `creep` takes too long to be among the tests.
The case 451 runs it for six minutes, by hand, and is expected to fail. From its second quarter to its last a server went from 42 to 46 MB, a relay from 43 to 49 and a librarian from 79 to 89.
Short writes alone did not show it: 5,184 of them in eight minutes, on ten servers without faults, left every node within the bound.

**Cost.** A restore or purge reads more volumes from the servers, and `give-up` can save fewer from a librarian's memory. More threads share a lock. We compared `91614a8` with `f3cfd38`, which has this and many other fixes, in three alternating runs each on a quiet machine of 32 cores:
`lanternfold-trial run --documents 2000 --rate 150 --seconds 25 --writes 10 --within-capacity`. Nothing was refused, and the ranges overlap.

| | Processor time for a read, ms | Median read, ms | Slowest 1%, ms |
| --- | --- | --- | --- |
| Before | 140 to 142 | 26 to 27 | 46 to 51 |
| After | 137 to 147 | 25 to 28 | 43 to 48 |
