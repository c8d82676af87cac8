# Bug 1369: a misspelled purge exited with 0

**Fixed.** Found by a test of the operator's tools, made within the project. On a new device it said that 40 servers had erased their pieces, and the document stayed readable.
The same lines had a repeated purge exit with 3, as for a misspelling, which is a part of bug 1181.

**Cause.** The command looked for earlier versions in a race with its own purge, and took a look that came too late, or failed, for "it was there".

**Fix.** If no document had the name, the command reads the log afterwards, and succeeds only if one ever had it. If the log cannot be read, it fails and says so.

**Tests.** `a_purge_succeeds_when_it_is_repeated_and_a_misspelled_one_never_does`, `misspelled-purge-passes-for-a-purge.py` and `repeated-purge-says-nothing-was-there.py`.

**Cost.** A purge of a name that has no document reads the whole log.
