# Bug 1027: one bad CSV row took all the unquoted rows after it

**Fixed.** Found by reviews of the clients and of files, made within the project. Of 499 sound rows 10 were stored, and the summary said "1 of 11 failed".

**Cause.** After a stray quote, reading went on only at a row that had quotes, so that no line of the bad row's text would become a document. Spreadsheets quote only where they must.

**Fix.** `records/recovery.rs` weighs the lines that follow. Reading goes on at the first that has a row's cells and is not spaced as prose is, unless a quote that closes the bad value soon follows, or the table quotes every value.
A second bad row is counted by itself. In JSON, a record that is well formed and still bad no longer takes the rest of its line, and the objects within a broken, indented record are not taken for records.

**Tests.** `wherever_bad_rows_stand_among_unquoted_ones_each_costs_only_itself`, `the_lines_of_a_bad_rows_text_do_not_become_documents` and `import-drops-sound-rows-after-a-bad-one.py`.

**Cost.** Where a text's quote is never closed, a line of it that looks just like a row is stored as one. The import then exits with 2 and names the line above it.
