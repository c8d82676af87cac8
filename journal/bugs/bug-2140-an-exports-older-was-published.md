# Bug 2140: `put` or `sync` of an export made after a loss published deleted documents

**Fixed.** Found by a review of the operators' tools, made within the project. They left out `history/`, and gave every reader what lay in `older/`.

**Cause.** That folder has replaced and deleted documents too, but had no mark.

**Fix.** It is marked before anything is put in it, and one from an earlier release is known by its layout and the export around it. It is left out unless the command names a path within it, since that is how its documents are put back. To name the folder itself was enough at first, which was [bug 2231](bug-2231-a-shells-star-published-older.md).

**What is left.** The page leaves out a marked `older/`, but does not know an earlier release's.

**Tests.** `older_versions_are_left_out_…`, `a_folder_is_not_taken_for_an_exports_by_its_name_alone` and the case `2140-…`.

**Cost.** Not measured.
