# Bug 2025: an unchanged PDF whose text is too long for a slot is stored again

**Open.** Found by a check of the fix for [bug 1183](bug-1183-unchanged-files-were-stored-again.md), made within the project.

**Cause.** The comparison of a file of over 4 MiB wants its text to be there, though such a text is never stored.

**No fix was tried.** A text that does not fit could count as none.

**Test.** The case `2025-…`.
