# Bug 2121: the API listed a large library from an older snapshot than it had read

**Fixed.** Found by a review of the readers, made within the project. The keys had turned, the reader's credential had no spare in the roster, and the librarian was down.
A `GET` knew that a document was deleted, and the list still had it, with 200. `ls` exited with 1, where 6 is due.

**Cause.** The room keeps its old index of names if a new listing does not open. A small library's search then checks that index's snapshot, and a large one's list did not.
`ls` and a resumed `import` passed on the error of such a listing without its kind.

**Fix.** The list fails with `no_catalog` unless its index is as new as the listing that it fetched. The two commands give that error its kind.

**Test.** `a_large_library_is_not_listed_from_an_older_catalog_than_was_fetched`. The exit code has none, since the scene takes 600,000 names.

**Cost.** Not measured.
