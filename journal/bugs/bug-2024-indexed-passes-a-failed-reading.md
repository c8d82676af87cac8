# Bug 2024: `indexed` reaches a PDF whose reading failed and will be tried again

**Fixed.** Found by a check of the fix for [bug 1781](bug-1781-indexed-names-a-snapshot-that-is-not-all-read.md), made within the project. While the indexer could not start its PDF process, a typed PDF was not found, and was counted only in `without_text`.

**Cause.** Only a lack of time holds `indexed` back, so that a PDF that fails every time does not hold it for ever.

**Fix.** Such a document counts as `unsearched`, like one for which there was no time, so the answer says that it is incomplete. It is also among those `without_text`.

**Cost.** While any document fails so, every search of its collection's text says so.

**Tests.** `a_pdf_whose_reader_is_killed_…` and the case `2024-…`.
