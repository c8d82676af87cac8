# Bug 1350: an ordinary folder was taken for an export, and `sync --delete` deleted its documents

**Fixed.** Found by a review of the fix for [bug 1055](bug-1055-uploading-an-export-published-it.md), made within the project, on real processes. No release had it.
An office kept `collections/2024-Okafor/documents/`. `sync --delete` deleted those documents though the files were there, and `put` of one of them stored nothing, both with exit code 0.

| Cause | Fix |
| --- | --- |
| A part of an export without marks was known by its folders' names alone, also in the page | It takes the hash of one of its lists. Without that, the folder around it must have nothing that an export would not, and the number must be no year |
| `sync` counted what it had left out as gone | Nothing at or below a path that was left out is deleted |
| Leaving out was never a failure | It is one for a path that the command names. What is left out further down is named |

**Tests.** `a_folder_is_not_taken_for_an_exports_by_its_name_alone`, `web/room/test/exports.test.ts`, `a_part_of_an_export_that_is_asked_for_by_name_is_a_failure`, and the case 1350.

**Limits.** An export from before the marks that was also cut short has only its layout to be known by. So it passes for an ordinary folder once other files lie at its top, and so do its collections from number 1900 on.
And a folder with nothing but `collections/17-Okafor/documents/` is still named and left out, until any other file lies beside `collections/` or `documents/`.
