# Bug 1331: a given citation lost its opening bracket

**Fixed.** Found by a test that was written for [bug 1026](bug-1026-import-stored-other-texts.md). `[2019] UKSC 5` in a list of details or an import was stored as `2019] UKSC 5`.

**Cause.** `split_citations` took every opening bracket for a mark between two citations.

**Fix.** It keeps one that is closed within the citation.

**Test.** `details_that_come_as_lists_or_objects_are_read_or_refused`.

**Cost.** None. Stored citations stay as they are until their list is put again.
