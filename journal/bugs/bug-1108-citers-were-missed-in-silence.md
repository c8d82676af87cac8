# Bug 1108: `--citing` missed citers in silence

**Partly fixed.** Reviews made within the project found it. Nothing of everybody's cited a collection's case, nothing in a large library's main part cited a newer case, and six spellings cited nothing.

A shelf lists a case's citers only if it was built knowing the case, and the reader did not know the citations when it chose its blocks.
Now a later part's directory, and a collection's, has the citations of the cases that other shelves do not know, and the reader asks for those. Learning them by a search of its own would have shown servers which kind of search this is.
The cost is about 25 bytes for each such case in what every device downloads, for up to 4,096 on a shelf.

The parser now takes any apostrophe, spaces of no width, `Nev., Adv. Op.` and `83 id. 154`.

**What is left** is no longer silent: those shelves still miss what cites the case by its parties alone, or a case beyond the 4,096, and the answer is then cut short. Lists of cited parties and years would mend the first, which `known_bug_1108_…` shows.

The tests are `citers_are_those_of_the_case_…` in `crates/text/tests/shelves.rs`, `a_case_is_cited_in_any_spelling_…` in `searching.rs` there, and `a_collections_case_is_cited_by_a_document_of_everybodys`.
