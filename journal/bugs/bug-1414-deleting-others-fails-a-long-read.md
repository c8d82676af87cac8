# Bug 1414: deleting other long documents fails a long read

**Partly fixed.** A check of the fix of bug 1072, made within the project, found it. That fix causes it, and is kept, since serving a deleted document is worse.

A read of 12 MB at 2 Mbit/s was told after 66 s that no answer came in time, while a clerk deleted another long document every 10 s.
Each deletion ends its row's lease after 8 s. Every read that covers the row then begins again, and it had three tries.

**Fix.** For its first ten minutes, a read does not count a try that it lost if the catalog shows that one of its rows was dropped. So it completes at the first long enough gap, and no relay's word can keep it going.

**Cost.** It fills its line for as long as the deletions go on. In the case `1414-…` those last 200 s, and the read 280.

**What is left.** Deletions that go on for over ten minutes still fail it. Two other designs were dropped on paper, since each gives up privacy:

- *Servers leave the row out.* Its own reader alone then gets ranges that fail their check.
- *The reader keeps its ranges for the next snapshot.* A stub has one digest for all its ranges, so the reader of the deleted document cannot check those that it kept. Damage to one would fail every read but that one.

**Tests.** The case, and `a_slow_long_read_outlasts_a_run_of_deletions`. `a_long_read_just_after_a_purge` requires that beginning again makes the same calls for every name.
The first of those two at first compared the calls for every name too. That was dropped when their times differed even for one name. A review found it weaker for that.
Its documents have over 16 slots, and so are sealed with a truly random salt. `a_slow_long_read_outlasts_a_run_of_deletions_alike_for_every_name` tells the story with 16, and compares every call, size and time.
