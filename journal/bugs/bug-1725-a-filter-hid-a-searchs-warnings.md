# Bug 1725: under a filter, "Nothing matches" dropped a search's warnings

**Fixed.** A review of the clients, made within the project, found it. With Court or Year set, the page did not say that documents were unsearched, or that the search was cut short.

**Cause.** That answer had a sentence of its own, and the warnings were parts of the others.

**Fix.** `warningsOf` has them all, and ends every answer.

**Test.** The case `1725-…`.
