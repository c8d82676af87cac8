# Bug 544: volumes that could not be read for a moment were never read again

**Fixed.** Found by a tester of the core on real processes, in a review made within the project, apart from the code.

**How it showed.** The disks of 17 servers gave errors for 15 s. Afterwards every file was intact, but `log` and `restore` were refused until those servers were restarted.

**Cause.** A volume whose reading failed counted as missing, and was only ever fetched from others.

**Fix.** A server that could not read a volume tries its own file first whenever it goes to rebuild it. Pieces of stripes that cannot be read at a start still need another start, as in [bug 201](bug-201-an-unreadable-file-counted-as-lost.md).

**Test.** `volumes_that_could_not_be_read_for_a_while_are_read_again` failed without the fix. The first case passes.

**Cost.** A file with a bad sector is read again at each try to rebuild it.
