# Bug 2232: an `--exclude` that lapsed deleted the documents that it had spared

**Fixed.** Found by a check of the fix for [bug 2230](bug-2230-a-documented-exclude-was-refused.md), made within the project. It is [bug 1926](bug-1926-a-new-entry-switched-exclude-off.md) for a document that has no file.

**Cause.** The device noted a pattern that begins with the prefix only if it matched a file.

**Fix.** It also does if that reading matches a document that has no file.

**Test.** `a_document_that_a_pattern_spared_by_the_prefix_is_not_deleted_for_a_new_folder`.

**Cost.** A sync with such a pattern may walk its folder once more. The time was not measured.
