# Bug 1055: `put` of an export published deleted documents, the log, or collections

**Fixed.** Found by reviews of the known issues and of earlier leads, made within the project, on real processes. It took an export with no collections, an interrupted one, a copy of `collections/`, or a link to that.

**Cause.** A folder was judged by its name and by what lay beside it, and only when a walk passed through it.

**Fix.** The history, its versions and each collection's folder get a file `.lanternfold-export` before anything else. `Guard` looks for it above the real path of everything that is uploaded.
Folders of older exports are known by their own lists and entries. A collection's documents go only into a collection: the one of that title, or any if their folder is named. The page leaves the same parts out of a dropped folder.

**Test.** `no_part_of_an_export_is_uploaded_for_those_who_may_not_see_it`, on an export with marks and on one without.

**Limits.** Files that are copied out by themselves are ordinary files, and so is a copy of one `documents/`. A mark in there would pass for a document with every program that reads an export.
Of an older export, a renamed collection's folder and `history/versions` by itself cannot be known either.

No rule can know such a copy: it has the same names and bytes as the folder that the documents first came from, which a writer may rightly store for everybody. Extended attributes would mark it unseen, but `cp -r`, zip and most shared drives drop them. The case `1055-a-bare-copy-…` is expected to fail.
