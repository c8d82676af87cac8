# Bug 1012: `sync` kept another file's bytes under a name, and called them unchanged

**Fixed.** Found by reviews of the clients and of earlier leads, made within the project. Two folders were swapped, or a link was pointed elsewhere, and their files had one length and time.

**Cause.** The ledger knew a file by its path, its length and its times, one of them in whole seconds. `import` had a second rule of its own, which trusted a file that had only just changed.

**Fix.** Both use `Look::stamp`: device, inode, length, and both times to the nanosecond, as they were when the file was read. Where the system gives no inode, as on Windows, there is no stamp, and the file is read.

**Tests.** `two_files_of_one_length_and_time_have_two_stamps_and_one_just_written_has_none`, `sync-misses-swapped-folders.py` and `sync-misses-a-link-that-moved.py`.

**Cost.** The first `sync` after the upgrade reads every file once, and sends none for that. On Windows each does, and a repeated `import` of a folder sends every file.
