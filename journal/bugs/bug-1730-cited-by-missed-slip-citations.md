# Bug 1730: Cited by missed the usual citation of a slip opinion

**Fixed.** A review of search, made within the project, found it. `Alder v. Reyes, No. 08-1 (U.S. Mar. 31, 2010)`, which Quote itself makes, cited nothing. Nor did a citation across a line that a mail quotes with `>`.

**Cause.** Parties were read only before a report, and `>` ended a citation.

**Fix.** The index also takes parties before a docket number with a court and a year, and compares them as any others. The number itself is not kept, so it is a match only if the day agrees, and otherwise a near miss. At first the year sufficed, and a review found a namesake listed (bug 1877). A `>` that begins a line is passed over.

**Limit.** The page makes no link of such a citation.

**Test.** `a_slip_opinion_is_cited_by_its_docket_number_…`.
