# Bug 524: a brief took the citations in its table of authorities for its own

**Fixed.** A brief that was stored before keeps them until it is put again or corrected.

**How it showed.** Found by a tester of the clients, in a review made within the project, apart from the code. A brief got Miranda's citation, so a click on that citation in another document opened the brief.

**The cause.** Any citation that stood alone on a line, or before a tab, in the first 120 lines was taken for the document's own.

**The fix.** None is taken after the heading of a table of contents, authorities or cases.

**Test.** `a_brief_does_not_take_the_citations_of_its_table_of_authorities`, which was seen to fail without the fix.

**Cost.** An opinion that prints its own citation only below its table of contents, and without "Cite as", now gets none. Details remain a guess: a list of cases with no heading can still mislead it.

**Tried again.** A tester of the fixes, in a review made within the project, apart from the code, found more headings: numbered ones, `POINTS AND AUTHORITIES`, `Supreme Court Cases`, `TABLE OF AUTHORITY` and `Case Law`.
They are now known, and `a_table_of_authorities_is_known_by_a_numbered_or_less_usual_heading` was seen to fail without that. `CITATIONS` alone is not, since an opinion may have its own under that word.

By reading, a heading such as "Case Law" above an opinion's own citation now hides that from the guess. `put --details` can give it.
