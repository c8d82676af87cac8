# Bug 711: a citation that crossed a page's end was not indexed

**How it showed.** Found by a tester of the clients, in a review made within the project, apart from the code, on real processes. Of 13 real opinions with such a citation, a search of the text missed 9, and Cited by missed the one that was tried. So was `384 U.S. 436⁴`.

**The cause.** The other readings of [bug 400](bug-400-a-quoted-phrase-was-missed.md) added words and pairs, but no citations.

**The fix.** Citations are also read across each page's end, and without raised marks. These only add to what the text has as it stands. Across a page's end, no punctuation may follow the volume and some must follow the page,
which tells them from the last number of a footnote and from a page's own. Such a guess finds the document, but has no say in which case a citation is inferred to mean.

**Test.** `a_citation_is_found_across_a_pages_end_and_before_a_raised_mark` was seen to fail without the fix.

**Cost.** The indexer goes through 60 words for each way to join two pages, and keeps one more byte for each citation in its cache. A wrong guess lists a document that does not cite the case.
A citation across a page's end with no punctuation after it is still missed.
