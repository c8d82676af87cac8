# Bug 2024: `indexed` reaches a PDF whose reading failed and will be tried again

**Open.** Found by a check of the fix for [bug 1781](bug-1781-indexed-names-a-snapshot-that-is-not-all-read.md), made within the project. While the indexer cannot start its PDF process, a typed PDF is not found, and is counted only in `without_text`.

**Cause.** Only a lack of time holds `indexed` back, so that a PDF that fails every time does not hold it for ever.

**No fix was tried.** Such a document could count as `unsearched`.

**Test.** The case `2024-…`.
