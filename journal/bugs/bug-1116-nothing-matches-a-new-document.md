# Bug 1116: "Nothing matches" for a new document

**Fixed.** Reviews made within the project found it, in two forms.

**A pilot's open page did not hear of writes for five minutes.** Where writes do not settle, following saves no round trip, so the page did not follow. But its list was kept fresh by the same news.
Now it asks a relay there for the newest number each time that it looks at its list, about every 5 s. That costs one small call, which needs no server of its own. The call has no field that varies, and waits out the quiet as all news does.
Following in full would have cost ten times the calls, and a parked set of queries for nothing.

**In a large library, documents that were newer than the index were not counted.** That lasts for as long as the indexer is down, or is making all of it anew.
Now each commit has a running total of puts and corrections, the *tally*, and the index's header has that of its snapshot. A reader reports the difference, taken after its last round. A device stores the tally when it merges its catalog.

A new field would have kept an operator from going back to the release before. So the tally is one more of the brief's updates, under a key that no name can have. After a commit without one it begins anew, and an answer whose tallies cannot be compared is cut short.

**Cost.** 13 bytes a commit. A document that is written twice counts twice, and so does a long PDF with its text. The indexer now switches also for a document that came and went between two of its looks.

**What failed.** The first fix compared the numbers of documents. That missed replacements, and let a deletion offset a new document. Comparing the stripes' digests was rejected, since a librarian's tidying changes those too.

**Tests.** The cases `1116-…`, `documents_that_no_indexer_has_seen_…`, `a_replacement_counts_as_unsearched_…`, and `a_tally_outlasts_…`.
