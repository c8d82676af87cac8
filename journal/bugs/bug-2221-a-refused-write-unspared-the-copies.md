# Bug 2221: a refused write let a purge clear the copies from before a give-up

**Fixed.** Found by a check of the fix of [bug 2070](bug-2070-a-purge-erases-a-given-up-documents-last-copy.md), made within the project. Seven copies had the staged manifest of a refused write, and the give-up later took the same number.

**Cause.** A copy was spared only if all its manifests had lower numbers than the give-up.

**Fix.** The same number counts too.

**Test.** `a_copy_with_pieces_is_spared_once_a_give_up_comes_after_it`.

**Cost.** A copy that is made right after a give-up, before any other commit, is spared and named as well.
