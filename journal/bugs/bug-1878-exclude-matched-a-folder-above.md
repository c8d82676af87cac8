# Bug 1878: `--exclude` was matched against the folders above the synced one

**Fixed, but for a pattern that a shell would read so too.** Found by a check of the fix for [bug 1871](bug-1871-exclude-still-published.md), made within the project. It came with that fix, and no release had it. `archive/**/*.txt` left out every text of any folder below an archive.

**Cause.** A relative start was matched against the folder's whole path.

**Fix.** Such a start must lead to the folder from where the command runs.

**Limit.** `sync archive/matters --exclude 'archive/**/*.txt'` leaves out every text. Taking it the other way would publish what its author may have meant to keep out.

**Test.** `a_pattern_may_begin_with_…`.
