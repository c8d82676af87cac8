# Bug 1926: a new entry in the folder switched `--exclude` off

**Fixed for a path through the folder, and for one that begins with the prefix.** Found by a review of `sync`, made within the project. `sync srv/matters --exclude 'matters/*/privileged'` published those folders once somebody had unpacked another `matters` into it.

**Cause.** A pattern was read as [a way through the folder](bug-1871-exclude-still-published.md) only if the folder had nothing called like its start.

**Fix.** That reading always counts if the start has the folder's name, or leads to it from where the command runs. At first it counted for any start, which was [bug 2023](bug-2023-a-way-through-took-the-top.md).

A pattern that begins with the `--prefix` cannot have both readings: earlier releases took it for the folder of that name, and their commands would leave out files in silence.
So the device notes that the prefix's reading has kept a file back. From then on `sync` changes nothing and exits with 2 if that reading matches a file that it would upload, or a document that it would delete.
At first it refused without such a note, which was [bug 2230](bug-2230-a-documented-exclude-was-refused.md).

**Cost.** Until it has that note, a run with such a pattern reads the folder once more. In a folder `matters` that holds another, `matters/old` now leaves out `old` in both. To mean the inner one alone, write `matters/matters/old`.

**Still open.** A pattern that begins with just the name of a folder above, which the guide does not offer, means a folder of that name once there is one. To refuse it would stop the command of bug 2023, which is written as the guide says. The prefix's reading still lapses on a device that has no note, such as a new one.

**Tests.** The case `1926-…`, `a_way_through_the_folder_counts_…`, `a_pattern_that_may_begin_with_the_prefix_…` and `known_bug_1926_…`.
