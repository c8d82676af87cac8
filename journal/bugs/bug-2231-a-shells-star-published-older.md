# Bug 2231: `put backup/*` published an export's `older/`

**Fixed.** Found by a check of the fix for [bug 2140](bug-2140-an-exports-older-was-published.md), made within the project.

**Cause.** That fix let the folder through if the command named it, and the shell names it. An unmarked one was also not known once it had a stray file, such as `Thumbs.db`.

**Fix.** Only a path within it is let through. An unmarked one is known by the export around it and any of an export's folders in it.

**Tests.** `older_versions_are_left_out_…`, `a_folder_is_not_taken_for_an_exports_by_its_name_alone` and `an_export_keeps_collections_apart_…`.

**Cost.** A document of `older/` is put back only by a path within that folder.
