# Bug 1870: `--exclude` left out what it did not name

**Fixed.** Found by a check of the fix for [bug 1820](bug-1820-exclude-missed-a-whole-path.md), made within the project. It came with that fix, and no release had it. `sync` stored nearly nothing, and exited with 0.

**Cause.** Every pattern was also read trimmed, with slashes for its backslashes, and without a start that matched the folder. So `* ` and `matters/*` came to mean everything.

**Fix.** A space or a backslash beside a wildcard is meant, and no further meaning is the whole folder.

**Tests.** `a_pattern_means_its_folder_…` and `a_pattern_may_begin_with_…`.
