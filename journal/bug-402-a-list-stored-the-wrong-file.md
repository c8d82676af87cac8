# Bug 402: `put --details` dropped an entry, or stored another file under its name and title

**Partly fixed.** The first cases now end with exit code 2, and nothing wrong is stored. One case is open, at the end.

**How it showed.** Found by a tester of the clients, in a review made within the project, apart from the code. Of two entries for one file only the last was stored, with exit code 0.
And where the list gave `z-final.txt` the name `smith.txt`, an unlisted draft `smith.txt` was stored in its place, under its title. That breaks P87, and what [the guide](../docs/search.md) says of lists.

**The cause.** Only a repeated name was caught. And a file that no entry named was matched by its own name, even to an entry that named another file.

**The fix.** A list with one file twice is refused. An entry with both `name` and `file` is for that file alone, and any other file that would get its name is refused. If the entry has a `sha256`, as an export's have, any copy with that hash will do.

**Test.** `a_list_that_names_a_file_has_that_file_and_no_other_stored_under_each_name`. It fails with the program from before the fix.
In the first case the list with one file twice is now refused, and the listed file is stored in place of the draft.

**Cost.** A list with both columns, whose files have been moved away from it, used to be matched by name. Now its paths must be mended, or that column left out.

**Tried again.** A tester of the fixes, in a review made within the project, apart from the code, found that a draft which was listed by `file` alone still took the name, with exit code 0 if it was put alone. The check ran only for files that had no entry. Now it runs for all, also where the name's entry has a hash.
The fix had also brought in a refusal: a list by `name` with a `path` or `filename` column for other ends stored nothing, since those were taken for `file`. Beside a name they now count only if they lead to a file, and never in place of a `file`.
`a_draft_that_is_listed_by_its_file_alone_does_not_take_the_name_of_another` and `a_column_of_paths_that_serves_other_ends_is_ignored` were seen to fail without that. The tester's cases pass.
A column of those two names that leads to other files than the ones to be stored must still be renamed, as the guide now says.

**Tried again.** Another tester, in a review made within the project, apart from the code, tried the last fix on real processes. That fix brought in one case, which is open. If a list has `name` and `path`, and lies where its paths lead nowhere, the column is ignored, and a draft of that name is stored with exit code 0.
A column called `file` is safe. `known_bug_402_a_path_that_leads_nowhere_lets_no_draft_take_its_name` is expected to fail. The fix stays, since without it another draft was stored unasked, and sound lists were refused.
