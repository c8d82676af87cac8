# Bug 190: `replace-root --stolen` left a cell that the backup did not know of serving stale documents

**Fixed.** The tenant added a replica after its last backup, and later replaced the root key from that backup. The new roster lacked the replica, and nobody told it.
A reader whose profile listed it got the old text of a replaced document 5 times of 5, with exit code 0, long after the write was acknowledged.

**Cause.** The roster went only to the nodes of the backup's rosters. The others could not ask for it, since whoever had it shut them out. It is a relative of bug 60.

**Fix.** `replace-root` already fetches the rosters that it undoes. Their other nodes now go into `untold.toml`, and every `publish` offers them its roster before the librarians get it, until
they take it or are declared `--gone`. They may be a thief's, so no roster waits for them: all of them share 5 s, and those that are left are named in a warning.

**Tests.** `a_cell_that_was_added_after_the_backup_serves_nothing_stale_once_the_root_key_is_replaced`, in `crates/lanternfold/tests/operators/backups.rs`, is the case that showed it. And
`a_thiefs_machines_hold_up_no_roster_for_long_however_many_never_reply`, in `crates/operations/src/tenant/publish/tests.rs`.

**Cost.** The tenant dials addresses that a thief may have chosen, and each `publish` takes up to 5 s longer until `--gone` forgets them.

**Limit.** A cell that is cut off from the tenant just then is stale until `publish` is run again, as the warning says. To wait for it would let a thief keep the tenant out.

**Tried again.** A review made within the project, apart from the code, ran both tests, and read what becomes of the list of strangers after an interruption, a second change of key and `--gone`. That held.
