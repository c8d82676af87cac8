# Bug 66: `purge` reported success, and a piece stayed on disk after one failed removal

**Fixed.** A server forgot the files that it had tried to remove, and gave up on the rest of the batch. One that it could not read at a start was never removed either. `purge` only waited, and asked nobody.

**Fix.** A file is forgotten only when its removal has succeeded. `purge` asks each server with `GetErased` (part of version 3) until it says that nothing from before the purge is left. It exits with 4 if
a server that is up has not said so within 40 s, or if more than 6 of a cell are down. Fewer that are down are named, as before, and erase their pieces when they are back.

**Tests.** `a_removal_that_failed_is_tried_again` was seen to fail without the fix. It also checks, ten times a second, that no server says too soon that it has erased. In the first case, on real processes, no server keeps its piece.

**Cost.** A purge takes up to 2 s longer, for [the evidence](bug-02-removal-on-a-timer.md) that servers now want before they remove anything.

**Tried again.** A review made within the project, apart from the code, read it for damaged files, volumes, restarts and staged attempts, and ran the test. It found no server that says too soon that it has erased.

It was reported as a part of [bug 27](bug-27-texts-that-a-purge-left.md), and older records call it by that number.
