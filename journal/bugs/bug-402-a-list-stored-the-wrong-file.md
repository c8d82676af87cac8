# Bug 402: `put --details` dropped an entry, or stored another file under its name and title

**Fixed.** The rule that stands is at the end of this entry.

**How it showed.** Found by a tester of the clients, in a review made within the project, apart from the code. Of two entries for one file only the last was stored, with exit code 0.
And where the list gave `z-final.txt` the name `smith.txt`, an unlisted draft `smith.txt` was stored in its place, under its title. That breaks P87, and what [the guide](../../docs/search.md) says of lists.

**The cause.** Only a repeated name was caught. And a file that no entry named was matched by its own name, even to an entry that named another file.

**The fix.** A list with one file twice is refused. An entry with both `name` and `file` is for that file alone, and any other file that would get its name is refused. If the entry has a `sha256`, as an export's have, any copy with that hash will do.

**Test.** `a_list_that_names_a_file_has_that_file_and_no_other_stored_under_each_name`. It fails with the program from before the fix.
In the first case the list with one file twice is now refused, and the listed file is stored in place of the draft.

**Cost.** A list with both columns, whose files have been moved away from it, used to be matched by name. Now its paths must be mended, or that column left out.

**Tried again.** A tester of the fixes, in a review made within the project, apart from the code, found that a draft which was listed by `file` alone still took the name, with exit code 0 if it was put alone. The check ran only for files that had no entry. Now it runs for all, also where the name's entry has a hash.
The fix had also brought in a refusal: a list by `name` with a `path` or `filename` column for other ends stored nothing, since those were taken for `file`. Beside a name they now count only if they lead to a file, and never in place of a `file`.
`a_draft_that_is_listed_by_its_file_alone_does_not_take_the_name_of_another` and `a_column_of_paths_that_serves_other_ends_is_ignored` were seen to fail without that. The tester's cases pass.
A column of those two names that leads to other files than the ones to be stored must still be renamed, as the guide now says.

**Tried again.** Another tester, in a review made within the project, apart from the code, tried the last fix on real processes. That fix brought in one case. If a list had `name` and `path`, and lay where its paths led nowhere, the column was ignored, and a draft of that name was stored with exit code 0.

**The rule now.** A path that leads nowhere may mean a file that is missing, and nothing can tell that from a column for other ends. So it counts as `file`, and no other file gets the name.
The column is ignored only where it cannot mean another file: it leads to a folder, or repeats the name.
`a_path_that_leads_nowhere_lets_no_draft_take_its_name` was seen to fail without that. The cost is that a list whose `path` holds labels, or the paths of another computer, stores nothing until the column is renamed.

The last tester's script also showed a draft, listed by `file`, taking a name whose entry had a hash and no file. A hash now keeps a name from other entries as a path does, and `a_draft_that_is_listed_by_its_file_does_not_take_a_name_that_is_listed_with_a_hash` was seen to fail without that.

**Both columns.** A tester of the fixes, in a review made within the project, apart from the code, found that a `filename` which led to a draft beside the list won over a `path` that led nowhere, or to the right folder.
Now `path` comes first, and one that is a folder is joined with `filename`. If it then leads nowhere while `filename` leads to a file, either may be meant, and the list is refused: that is the cost.
The last rule had also refused lists that only spell the name again, as `./civil/1.txt` or the `filename` `1.txt` do for `civil/1.txt`. Those are taken again.
`a_filename_beside_a_path_lets_no_draft_take_the_name` and `a_path_or_filename_that_only_spells_the_name_again_is_ignored` were seen to fail without that.

A file that has a name's listed hash is refused that name if the list also has it by `file` alone. We leave that so: it has two entries.

**Two more lists that may mean two files.** Another tester of the fixes, in a review made within the project, apart from the code, stored a draft with exit code 0 in two more ways: a `path` that repeated the name won over a `filename` that led to another file,
and a `filename` led to a file beside the list although its `path` was a folder without it. Both lists are now refused, which is the cost. And a folder and a `filename` are joined in a list without names too, as the guide said.
`a_list_is_refused_if_a_path_that_spells_the_name_and_a_filename_may_mean_two_files` and `a_folder_and_a_filename_are_joined_in_a_list_without_names` were seen to fail without that.

**The last case.** Another tester, in a review made within the project, apart from the code, showed that a draft still takes a listed name if `path` only repeats the name and `filename` leads nowhere.
Each fix so far had chosen between the two columns. Now none is chosen: `path` must end with `filename`, or be its folder, and together they stand for one `file`, with or without a `name`.
The list is refused if `path` is a file or the name and `filename` is something else, or if `filename` leads to a file and the two together do not. A lone `path` that is a folder used to be ignored. Now no file outside it gets the name.

`a_list_is_refused_if_a_path_that_spells_the_name_and_a_filename_may_mean_two_files` had asserted that two such lists are taken, and now that they are refused.
It and `a_path_that_is_a_folder_lets_no_draft_from_elsewhere_take_the_name` were seen to fail without the fix. The cost is that a list whose `filename` is, say, what a file was once called needs that column renamed.
