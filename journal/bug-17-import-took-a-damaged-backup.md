# Bug 17: an altered, cut or partial backup was imported with no complaint

**Partly fixed.** `put --details index.jsonl` now checks the backup against its index, and exits with 2 if anything is wrong.

**How it showed.** With one file altered, one cut and one absent, the import said "Stored 2 documents", and the new library served the wrong bytes as verified.

**The cause.** The list's `sha256` was ignored, and nobody counted the entries that no file matched.

**The fix.** A file whose hash is not the list's is not uploaded. Nor is a file in an export that its index lacks. Each entry outside `texts/` that is
not among the files is named, which also catches a forgotten `other/`. Single files and lesser folders of an export can still be put by themselves.

**The test** is `an_import_takes_nothing_damaged_from_a_backup_and_names_what_is_missing`. It fails with the program from before the fix. The first case now passes.

**The cost** is one hash of each file. A column `sha256` in any list is now checked. An index that has lost whole lines, together with just their files, still passes for whole.

**Tried again.** A review made within the project, apart from the code, reran the first case. It found that an index which was cut to nothing turned every check off, so that altered files went in and the command exited with 0.
An `index.jsonl` with no entry now counts as an export's, and the test covers that. The index has no hash of its own, so a name or title that is altered within it is still believed.
`known_bug_17_an_import_notices_a_name_that_was_altered_in_the_index` shows that, and is expected to fail. No fix has been tried yet.
