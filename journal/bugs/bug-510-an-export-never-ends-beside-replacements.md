# Bug 510: an export never ends while documents are replaced faster than its line carries their stripes

**Fixed.** Servers now [hold an export's snapshot](../decisions/holding-a-snapshot.md), and the reading from the archive that is described below is gone.

Found by a tester of the operator's tools, in a review made within the project, apart from the code, on real processes. With 240 MB, a line of 50 Mbit/s and 4 replacements a second, an export had downloaded 1,249 MB after 200 s and was no nearer its end. Nothing is lost or wrong.

**Cause.** Servers keep no snapshot for an export, so it chased the newest. One replacement then costs it a whole stripe again. Keeping the documents that no write has named would not be enough, since each replaced one still takes its stripe.

**Fix.** An export moves on only while that at least halves its work. Otherwise it finishes the snapshot that it has, with `Admin::read_as_of`. The log says which missing documents have been written since. The others are read from where they lie now, and these from the archive, where the first such write put them. Nothing that is saved is thrown away. The tester's case, run once, ended after 76 s; the tester measured 48 s with no replacements.

**What is left.** If a missing document's version is not kept, the export moves on as before, and so cannot finish while that keeps happening:

- With `restore_days = 0`, or after a purge. The snapshot is then nowhere, and servers would have to keep it for the export.
- After a deletion by somebody who has uploaded nothing since the export's snapshot. `give-up` logs a lost document as deleted and keeps an *older* version under that entry. The log does not say who is an admin, but no admin uploads.

**Tests.** `an_export_that_writes_outrun_ends_as_exactly_the_snapshot_it_began_with` fails without the fix. `an_earlier_snapshot_is_read_exactly_after_every_kind_of_write_or_not_at_all` and `only_what_a_write_really_displaced_is_taken_from_the_archive` test the new reading. `known_bug_510_an_export_that_writes_outrun_needs_no_earlier_versions` is expected to fail. It shows one new beginning, and not the endless run.

**Cost.** Such an export also downloads the log, and the volumes with the versions that it needs. Those are checked against their volume's root and the listed length, and not against the stripe's hash. It is of the snapshot at which it began, so it may hold a document that it had saved before a purge.
**Tried again.** Another tester, in a review made within the project, apart from the code, had a writer's key and name made an admin's, which then ran `give-up` during an export. The export said "verified", and held an older version
of the same length. The fix had let any earlier upload vouch for a deletion. Now only one since the export's snapshot does, as `an_upload_from_before_the_snapshot_does_not_show_that_a_deletion_is_a_writers` shows.
That test was seen to fail with its fix undone.

**A writer who gives up.** That was still wrong for one key and name that upload as a writer and give up as an admin during the same export. A librarian now marks what it gives up, by a suffix on the entry's `holder`, and no export takes what is kept under such an entry.
`an_export_takes_no_older_version_that_a_writer_gave_up_as_an_admin`, in the simulation, was seen to get the older version without that. A new kind of entry would have made the log unreadable to earlier programs.
The cost is that those show the suffix, and find such entries by the admin's key but not by name. An earlier librarian marks nothing, so a deletion still needs an upload to vouch for it, and the fix holds only once the librarians have it.

**No endless run.** An export now says each time that writes have outrun it. After ten such rounds without fewer documents missing than ever before, it ends with exit code 4 and a partial index.
`an_export_that_writes_keep_outrunning_ends_unless_it_gets_nearer` was seen to fail without that limit. The cost is that it does not wait for a quiet hour.
