# Bug 1464: adding the same files again in the page brought a purged text back

**Fixed.** Found by a test of the clients, made within the project. The page said that the PDF was already there.

**Cause.** It asks that by a put that must be a repeat. Such a put brings the text along, and was checked against no [mark](bug-1054-a-sync-undid-a-purge.md).

**Fix.** The librarian checks whatever a repeat would add, as it does for one of many.

**Test.** The case `1464-…`. **Cost.** The page shows that file as refused.
