# Bug 2023: `--exclude` left out the top's files for a pattern that named a folder below

**Fixed.** Found by a check of the fix for [bug 1926](bug-1926-a-new-entry-switched-exclude-off.md), made within the project. It came with that fix, and no release had it.

**Cause.** In `sync mnt/archive/office`, `archive/*/*.txt` was also read with its first `*` for `office`, though that has a folder `archive`. So every text at the top was left out in silence.

**Fix.** Beside such a folder, only a start that plainly leads to the synced one is read as a way through it.

**Test.** The case `2023-…`.
