# Bug 2253: a long read that begins again leaves its relay

**Open.** Found by a review of the fix of [bug 2100](bug-2100-a-restart-reopened-a-deleted-long-document.md), made within the project. On a line of 2.5 Mbit/s, a read of 58 s took over 150 once its row's lease had ended.
In one traced run it began again, left its healthy relay, and read from the servers themselves. Why is not known.

**When.** A purge of another document of the row did this before that fix too, in 4 of 4 runs. The fix adds a trigger: such a document is deleted, and all servers restart at once (4 of 4 runs, and 0 of 2 before).

**No fix was tried.** That of bug 2100 stays, since serving a deleted document is worse than a slow read.

**Test.** The case 2253 shows it, also with the word `purge`. It is run by hand.
