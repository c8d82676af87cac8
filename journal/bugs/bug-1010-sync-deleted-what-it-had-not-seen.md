# Bug 1010: `sync --delete` deleted a colleague's new upload, or a file that was being saved

**Fixed.** Found by reviews of the clients and of earlier leads, made within the project. Both took plain use, and exited with 0.

**Cause.** It read the folder first and listed the library afterwards, so a document that came in between seemed to have left the folder. And it trusted that one reading, in which an editor may have had a file aside.

**Fix.** It lists first. Before deleting it reads the folder again, at least a second after the first time, and deletes only what both readings lack.
A document is deleted only if all that was listed of it is unchanged. The serial alone let a correction of its details be deleted too.

A reading takes time, and a file may come back after it has passed. So each path is looked at once more, just before its deletion is sent.
That look could not replace the reading: a disk that ignores case would keep a renamed file's old document for ever. It counts only a file that the path did not lead to before the second reading.
It tries the name with its accents joined and with all of them spelled apart.

**How the last look came about.** `sync-deletes-a-file-that-is-there.py` failed on a crowded machine with `e57ab502`, and had passed with `de855977`. It was no regression.

| The script's runs that failed | `de855977` | `e57ab502` |
| --- | --- | --- |
| As it is | 0 of 6 | 0 of 6 |
| Beside 15 busy loops on its three cores | 0 of 10 | 1 of 10, whose pause came after 2.8 s |
| With its pause put into the second reading | 3 of 3 | 3 of 3 |

**Tests.** `what_comes_back_or_is_corrected_while_it_runs_is_not_deleted`, `a_file_is_back_in_either_spelling_…`, and the cases `1010-sync-…` and `1010-a-file-comes-back-…`.

**Cost.** A run that deletes reads the folder's entries twice, looks up each missing file twice, and takes at least a second.

**What is left.** A file that is away during both readings and at the last look is deleted, and can be restored, as the case `1010-a-file-is-away-…` shows.

No further look closes it. A file that is away from before the command starts until after it ends leaves the folder exactly as a deleted file does, and that one must be deleted. So every rule has such a window, and can only choose its length.
