# Bug 1116: "Nothing matches" for a new document

**Partly fixed.** Reviews made within the project found it, in two forms.

**A pilot's open page did not hear of writes for five minutes.** Where writes do not settle, following saves no round trip, so the page did not follow. But its list was kept fresh by the same news.
Now it asks a relay there for the newest number each time that it looks at its list, about every 5 s. That costs one small call, which needs no server of its own. The call has no field that varies, and waits out the quiet as all news does.
Following in full would have cost ten times the calls, and a parked set of queries for nothing.

**In a large library, documents that were newer than the index were not counted.** That lasts for as long as the indexer is down, or is making all of it anew.
Now the index's header has the number of documents at its snapshot. Each commit already had its own, so a reader counts the difference. It costs 4 bytes.

**What is left:** a replacement is not counted unless its old version is among the results, and a deletion offsets a new document. A device that has just merged its stored catalog knows no count until the next commit.
An exact count needs a running total of writes in each commit, which changes the stored format. Comparing the stripes' digests was rejected, since a librarian's tidying changes those too, and would raise false alarms.

**Tests.** The cases `1116-…`, `documents_that_no_indexer_has_seen_…`, and `known_bug_1116_…` beside it.
