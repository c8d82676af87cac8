# Bug 1482: the same file brought back a guess whose removal was the only correction

**Fixed.** A review of the clients, made within the project, found it. It is the rest of [bug 1024](bug-1024-guesses-undid-a-correction.md).

**Cause.** A document counted as corrected only if it had a given detail. Taking a guess off gives none.

**Fix.** The same bytes are never guessed at again. Asking whether the name has any detail at all was dropped, since a clerk may take off the only one.

**Test.** `1482-the-same-file-undoes-the-only-correction.py`.

**Cost.** A document that was stored without guesses gets them only with `--clear-details`.
