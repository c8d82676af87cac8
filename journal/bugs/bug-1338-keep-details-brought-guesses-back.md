# Bug 1338: `put --keep-details` of the same file brought back guesses that were corrected away

**Fixed.** Found by a check of the uploads' fixes, made within the project. It is the rest of [bug 1024](bug-1024-guesses-undid-a-correction.md).

**The cause.** For one file with that option, the librarian never looked whether the name had the same bytes.

**The fix.** It looks whenever the put has guesses and the name has given details.

**The test.** `1338-a-guess-that-was-taken-off-comes-back.py`.

**The cost.** Such a put reads the document that it replaces, if that is as long.
