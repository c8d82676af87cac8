# Bug 1114: paging skipped documents in a large library

**Fixed.** A review of large libraries, made within the project, found it. When five results of the first page were deleted, five others were on no page.

The cursor was a position. Now it lists the documents that have been dealt with, and the next page is the best of the others. A document's number changes with each index, so a part of up to 32,768 documents has their serials in its directory, at up to 4 bytes each.
A larger part is seldom made anew. When it is, its documents are fetched again and left out by their names, which gives empty pages but skips nothing.
Beginning again whenever the index had changed would have needed no new field, but beside an indexer that switches every 3 s it would never reach the second page.

A cursor is twice as long as before. The test is in `crates/lanternfold/tests/commands/whole_answers.rs`.
