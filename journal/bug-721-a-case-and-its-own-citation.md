# Bug 721: a case is not found by its own citation, or is confirmed by another

**Fixed,** in both readers. Found by a tester, in a review made within the project, apart from the code.

**How it showed.** `19 I&N Dec. 211` and `2014 NY Slip Op 51234(U)` found nothing, though a case had them among its details. `5 U.S. (1 Cranch) 137` was found by `5 U.S. 1`, and not by `5 U.S. 137`.

**Cause.** The index takes any words between the first two numbers of a citation for its reporter. A query took only short words, and not `&`, and asked for the others as plain words, which the index did not have.

**Fix.** Terms that run from one number to the next also match a citation with those words as its reporter, whatever they are. A query takes `&` and `Slip` within a reporter, and drops a letter that is joined to the page.
The index keeps `5 U.S. (1 Cranch) 137` as `5 U.S. 137` and `1 Cranch 137`, and a query reads it as the first.

**Not taken.** Keeping a citation's plain words too. `Smith v. New Jersey` would then find every Smith in `N.J. Super.`

**Tests.** "A case is found by the citation that it has, …" in `cases.json`. We also gave 4,030 texts of the shape of a citation, from real opinions, each to a document, in the page's search. 338 did not find their own before, and 4 do not now.
These are numbers of statutes, such as `2008 Vt. Laws No. 89`, which are read as docket numbers. Of those searches and 1,907 for titles, docket numbers and passages, none lost a result among its first 30.

**Cost.** None in format or messages. With a reporter of long words, such as `1 Cranch 137, 177`, a pin page is still a term, so the case is at best a near miss.
