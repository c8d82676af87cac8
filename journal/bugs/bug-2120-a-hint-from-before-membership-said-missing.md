# Bug 2120: `locate` told somebody who was no member that a document did not exist

**Fixed.** Found by a review of the readers, made within the project. In a large library, once she had been added, a `get` with that hint gave a verified "missing".

**Cause.** Without a collection's key, a look-up is of a tag that no document has. A retrieval checks for that when it opens the answer, and `locate` did not.
Rust's `locate` also fixed the collection's number before the call, during which a new device gets its keys.

**Fix.** `locate` goes out as before, and then fails as not authorised if the keyring that it was aimed with lacks a name's collection. Rust's finds the number when it aims, as `get` does.

**Cost.** In Node and the page, a search fails too if its person loses the collection between its last two steps.

**Tests.** `only_a_member_is_told_where_a_collections_document_lies_…` and the case `2120-…`.
