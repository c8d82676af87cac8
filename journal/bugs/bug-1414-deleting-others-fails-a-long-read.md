# Bug 1414: deleting other long documents fails a long read

**Open.** A check of the fix of bug 1072, made within the project, found it. That fix causes it, and is kept, since serving a deleted document is worse.

A read of 12 MB at 2 Mbit/s was told after 66 s that no answer came in time, while a clerk deleted another long document every 10 s.
Each deletion ends its row's lease after 8 s. Every read that covers the row then begins again, and it has three tries.

More tries would only fill the line for as long as the deletions go on. Servers cannot leave the row out either, since its own reader alone would then fail. A read would have to keep its ranges from one snapshot to the next, which has not been tried.
The case `1414-…` shows it.
