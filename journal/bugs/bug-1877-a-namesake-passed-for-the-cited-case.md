# Bug 1877: Cited by listed a brief that cites a namesake

**Fixed.** Found by a check of the fix for [bug 1730](bug-1730-cited-by-missed-slip-citations.md), made within the project. It came with that fix, and no release had it.

**Cause.** The index does not keep a citation's docket number, so the same parties, court and year made a match.

**Fix.** It is a match only if the day agrees too, and otherwise a near miss.

**Test.** `a_slip_opinion_is_cited_by_its_docket_number_…`.
