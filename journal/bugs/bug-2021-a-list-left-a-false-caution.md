# Bug 2021: after a list, the API said that a text was not stored although it was

**Fixed.** Found by a check of the fix for [bug 1734](bug-1734-the-api-lists-no-large-library.md), made within the project. No release had it after a list.

**Cause.** The caution came from the room's listing, which in a large library no write refreshes.

**Fix.** Only a listing that has the write is asked.

**Test.** The case `2021-…`.
