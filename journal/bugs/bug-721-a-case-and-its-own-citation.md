# Bug 721: a case is not found by its own citation, or is confirmed by another

**Fixed** by [one parser of citations](../decisions/one-parser-of-citations.md). What follows is the story until then.

**Fixed in part,** in both readers. Found by a tester, in a review made within the project, apart from the code.

**How it showed.** `19 I&N Dec. 211` and `2014 NY Slip Op 51234(U)` found nothing, though a case had them among its details. `5 U.S. (1 Cranch) 137` was found by `5 U.S. 1`, and not by `5 U.S. 137`.

**Cause.** The index takes any words between the first two numbers of a citation for its reporter. A query took only short words, and not `&`, and asked for the others as plain words, which the index did not have.

**Fix.** A query is cut as before, and only gains ways to be satisfied. Terms that run from one number to the next also match a citation with those words as its reporter, whatever they are. Numbers after them pass as pin pages.
The index keeps `5 U.S. (1 Cranch) 137` as `5 U.S. 137` and `1 Cranch 137`, and either satisfies all of it in a query, unless the other is contradicted ([bug 781](bug-781-half-a-citation-confirmed-a-case.md)). It keeps the letter of `1201(A)`.

**What failed.** The first fix rewrote the query: it cut the parenthesis out, dropped the letter, and took `&` within a reporter. A tester showed that a case with `5 U.S. (1 Cranch) 137` in its name or title was then not found by it,
that `Minutes (9 June) 2020` listed `Minutes (3 March) 2020` first as exact, and `28 USC 2254(e)` likewise `2254(d)`. `2019 P&L 2020` also missed `2019 P&L budget 2020`. All three rules were taken back.

**Not taken.** Keeping a citation's plain words too. `Smith v. New Jersey` would then find every Smith in `N.J. Super.`

**Tests.** "A case is found by the citation that it has, …" and "What looks like a citation loses none of its words" in `cases.json`.

**Cost.** None in format or messages.

**Open.** Such citations are still words to a query. After one, `at 177` makes the case a near miss and `177-78` makes it unconfirmed, and a case whose details lack the citation is at best a near miss.
In a name or a title, `5 U.S. (1 Cranch) 137` is plain words, which `5 U.S. 1` matches and `5 U.S. 137` does not. `known_bug_721_…` in `search/tests.rs` shows these.
