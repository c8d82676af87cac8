# Bug 781: half of a citation confirmed a case

**Fixed,** in both readers. Found by a tester, in a review made within the project, apart from the code. The second fix for [bug 721](bug-721-a-case-and-its-own-citation.md) brought it in.

**How it showed.** `6 U.S. (1 Cranch) 137` gave Marbury, which is in volume 5, as an exact match. `Marbury v. Madison, 5 U.S. (1 Cranch) 299` listed the case at `5 U.S. (1 Cranch) 1`, and not Marbury.
`45 Misc. 3d 1201(A)` listed every name with a word that begins with an A as a near miss, and limits in `cases.json` hid that.

**Cause.** Either half of such a citation satisfied all of it. It was also still read as `5 U.S. 1`. `Cranch`, the page and a page's letter were required as the words of a name are.

**Fix.** Neither a half nor the reading as `5 U.S. 1` counts for a document that has only other citations in the other half's reporter. A page's letter counts only right after that page.
A document that has all the other typed words is listed without those of the citation, as a near miss.

**Not taken.** Dropping the reading as `5 U.S. 1`: the index keeps `5 U.S. (1 Cranch 137)` so. Making the citation's words optional: a title with another page would be an exact match.
Asking for the citation itself whenever only a letter is typed beside it: `28 U.S.C. § 2254(e)` then missed `28 USC 2254(e).pdf`.

**Tests.** The two groups of bug 721 in `cases.json`, with new cases and without the limits. `211 I&N Dec. 19` finds nothing again: its near miss came from the `i` of the document's name, `i.pdf`, which is now `acosta.pdf`.
We also compared about 11,900 queries over about 680 documents before and after, and between the readers. Some were taken from real opinions. No case was lost or marked worse under its own citation.

**Cost.** None in format or messages. A case with one wrong half among its details is not found by the whole citation alone. What bug 721 leaves open stays so.
