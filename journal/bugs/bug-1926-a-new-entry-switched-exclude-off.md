# Bug 1926: a new entry in the folder switched `--exclude` off

**Fixed for a path through the folder.** Found by a review of `sync`, made within the project. `sync srv/matters --exclude 'matters/*/privileged'` published those folders once somebody had unpacked another `matters` into it.

**Cause.** A pattern was read as [a way through the folder](bug-1871-exclude-still-published.md) only if the folder had nothing called like its start.

**Fix.** That reading always counts if the start has the folder's name, or leads to it from where the command runs. At first it counted for any start, which was [bug 2023](bug-2023-a-way-through-took-the-top.md).

**Cost.** In a folder `matters` that holds another, `matters/old` now leaves out `old` in both. To mean the inner one alone, write `matters/matters/old`.

**Still open.** A pattern that begins with the `--prefix`, or with just the name of a folder above, neither of which the guide offers, still means a folder of that name once there is one. Earlier releases read it only so, and to keep both readings would have their commands leave out files in silence, which `a_pattern_may_begin_with_…` forbids.

**Tests.** The case `1926-…`, `a_way_through_the_folder_counts_…` and `known_bug_1926_…`.
