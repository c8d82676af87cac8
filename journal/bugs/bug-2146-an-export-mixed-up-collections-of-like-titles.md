# Bug 2146: an upload of an export took another collection for the chosen one

**Fixed,** but for exports that have no marks. Found by a test of the operator's tools, made within the project. `--collection "Matter 1-2" put backup/collections` also stored the documents of `Matter 1.2`, for the first one's members.

**Cause.** A collection's mark had its title as the folder's name does, with `-` for every sign.

**Fix.** The mark has the title itself.

**Test.** The case 2146.

**What is left.** An export of `28db192e` has no marks, so there the folder's name still decides. Put just the one collection's `documents/`.

**Cost.** Not measured.
