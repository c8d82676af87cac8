# Bug 1108: `--citing` missed citers in silence

**Partly fixed.** Reviews made within the project found it. Nothing of everybody's cited a collection's case, nothing in a large library's main part cited a newer case, and six spellings cited nothing.

A shelf lists a case's citers only if it was built knowing the case, and the reader did not know the citations when it chose its blocks.
Now a later part's directory, and a collection's, has the citations of the cases that other shelves do not know, and the reader asks for those. Learning them by a search of its own would have shown servers which kind of search this is.
The cost is about 25 bytes for each such case in what every device downloads, for up to 4,096 on a shelf.

The parser now takes any apostrophe, spaces of no width, `Nev., Adv. Op.` and `83 id. 154`.

Every shelf also lists its documents by the parties and years that they cite, and the directory has each such case's title and year, at about 40 bytes more. With the blocks that it has left, a search asks for up to 16 ways to shorten the title.

**What is left** is not silent, since the answer is cut short. Those lists give only near misses, as the reader cannot compare the court and the volume, which `known_bug_1108_…` shows. A case beyond the 4,096 is still missed.

**What was tried for that.** Shelves also listed each citer under the cited court, in the same block, and the directory had the case's court. `Vale v. Orr, 12 S. Ct. 5 (1990)` then matched, and the Ninth Circuit's did not.
But so did `Vale v. Orr, 901 U.S. 7 (1990)`, which is another case than the one at 900 U.S. 250. To tell those apart takes a list for each reporter too, and the directory's word that the case has no namesake.
A wrong authority is worse than a near miss, so it was undone.

The tests are `citers_are_those_of_the_case_…` and `a_shelf_that_does_not_know_a_case_lists_…` in `crates/text/tests/shelves.rs`, `a_case_is_cited_in_any_spelling_…` in `searching.rs` there, and `a_collections_case_is_cited_by_a_document_of_everybodys`.
