# Bug 1700: a damaged `keys-` file was deleted, and not fetched again

**Fixed.** Found by a test of the storage, made within the project, on real processes. One sector of an earlier roster's file was zeroed on 30 servers. All removed it, and none fetched it from the other 10. `replace-root` reads these files.

**Cause.** The scrub took a file that does not open for a needless one, and rosters were fetched only at a start or after a skipped version.

**Fix.** A damaged one stays, and counts as missing, also in what the server tells its peers. The scrub then fetches it.

**Test.** The case 1700. **Cost.** While no sound copy is left, one question to the servers for each pass of the scrub. A file that is deleted by hand still comes back only at the next start.
