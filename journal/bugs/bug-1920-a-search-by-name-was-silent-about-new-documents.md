# Bug 1920: a large library's search by name was silent about new documents

**Fixed.** Found by a review of the search, made within the project. Until the indexer had a new document, the API, the command and Python said that nothing matches, at the very snapshot of its receipt.

**Cause.** [The count of what was not searched](bug-1116-nothing-matches-a-new-document.md) belongs to a page of the index, and each of them kept only the plain page within it.

**Fix.** All three pass on a `NamePage`, which has `indexed` and `unsearched` in a large library. The page also left the count out when it followed a citation, and in Add or delete.

**Test.** The case `1920-…`. The last test of `testing/browser/large.test.js` has the page's two places.
