# Bug 1010: `sync --delete` deleted a colleague's new upload, or a file that was being saved

**Fixed.** Found by reviews of the clients and of earlier leads, made within the project. Both took plain use, and exited with 0.

**Cause.** It read the folder first and listed the library afterwards, so a document that came in between seemed to have left the folder. And it trusted that one reading, in which an editor may have had a file aside.

**Fix.** It lists first. Before deleting it reads the folder again, at least a second after the first time, and deletes only what both readings lack.
A document is deleted only if all that was listed of it is unchanged. The serial alone let a correction of its details be deleted too.

Looking at each file's own path instead would be cheaper. But a name does not give its path where accents are spelled apart, and a disk that ignores case would keep a renamed file's old document for ever.

**Tests.** `what_comes_back_or_is_corrected_while_it_runs_is_not_deleted`, `sync-deletes-a-colleagues-new-upload.py` and `sync-deletes-a-file-that-is-there.py`.

**Cost.** A run that deletes reads the folder's entries twice, and takes at least a second.

**What is left.** A file that is away during both readings is deleted, and can be restored, as the case `1010-a-file-is-away-…` shows. Nothing tells it from a file that was removed. The case failed so once on busy cores: by the code, it had missed the first reading and paused the second. It now gives no verdict if its pause comes that late.
A last look at each path would narrow the window, but would never delete a name whose file changed only its case, where the file system ignores case.

No further look closes it. A file that is away from before the command starts until after it ends leaves the folder exactly as a deleted file does, and that one must be deleted. So every rule has such a window, and can only choose its length.
