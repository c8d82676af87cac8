# Bug 1006: with workers, a passing disk error stopped all reads until a restart

**Fixed.** It shares its cause and its fix with [bug 1005](bug-1005-give-up-deleted-what-every-disk-held.md).

**Who found it.** A review of the storage, made within the project.

**How it showed.** The disks of 17 servers gave errors for 15 s. Reads were still refused 45 s later. If the folders had been away, `give-up --yes` deleted ordinary documents.

**The cause.** With workers a piece's file is the server's only copy. One failed reading made a gap of it, and repair asked only others.

**The fix.** Repair tries the own disk first, and peers are answered from the disk. It costs nothing further.

**The test.** `a_pilot_with_workers_keeps_all_that_enough_disks_hold`.
