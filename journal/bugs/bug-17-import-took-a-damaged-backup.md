# Bug 17: an altered, cut or partial backup was imported with no complaint

**Fixed.** `put --details index.jsonl` now checks the backup against its index, and exits with 2 if anything is wrong.

**How it showed.** With one file altered, one cut and one absent, the import said "Stored 2 documents", and the new library served the wrong bytes as verified.

**The cause.** The list's `sha256` was ignored, and nobody counted the entries that no file matched.

**The fix.** A file whose hash is not the list's is not uploaded. Nor is a file in an export that its index lacks. Each entry outside `texts/` that is
not among the files is named, which also catches a forgotten `other/`. Single files and lesser folders of an export can still be put by themselves.

**The test** is `an_import_takes_nothing_damaged_from_a_backup_and_names_what_is_missing`. It fails with the program from before the fix. The first case now passes.

**The cost** is one hash of each file. A column `sha256` in any list is now checked.

**Tried again.** A review made within the project, apart from the code, reran the first case. It found that an index which was cut to nothing turned every check off, so that altered files went in and the command exited with 0.
An `index.jsonl` with no entry now counts as an export's, and the test covers that.

**The index itself** had no hash, so an altered name or title, or a lost line, was believed, also by `export --from`. An export now writes `index.jsonl.sha256`, and each line says that there is one, so that losing it turns no check off.
`an_import_notices_a_name_that_was_altered_in_the_index` was expected to fail until then, and `an_import_notices_an_index_that_has_lost_a_line_or_its_hash_and_takes_an_older_programs` has the rest.
Whoever edits an index must now write its hash anew. An older program's export has none, and is taken as before. The hash shows damage, not forgery, unless a copy of it is kept elsewhere.

**Tried a third time.** A tester of the fixes, in a review made within the project, apart from the code, found that an index with no entry was never held against its hash, and that an empty `index.partial.jsonl` was not
taken for an export's. So an altered file went in with exit code 0. Now every index must have the hash that lies beside it, and both names count. `an_exports_index_that_was_cut_to_nothing_is_still_an_exports` was seen to fail without that.
The first test above now expects "the index is damaged" while the hash is there, and what it used to expect once that is gone too. So changed, it fails with the program from before. The tester's case passes.

**Tried again.** A tester of the fixes, in a review made within the project, apart from the code, had five kinds of damaged index refused, and imported odd names and an export made with `--from`. The fix held.
