# Bug 1483: Quote dropped powers, cents and counts as marks

**Fixed.** Two reviews of the fix of [bug 1104](bug-1104-quote-changed-figures-and-words.md), made within the project, found it.

| What was quoted | Cause, in `web/room/src/viewer/notes.ts` | Now |
| --- | --- | --- |
| "85 m" for "85 m²" | A raised number beat the true mark, `[2]` | A note in brackets takes the marks in brackets. What may be a power is in doubt with any fair rival |
| "$12." for "$12.⁷⁵" | Only some numbers counted as cents | Any two digits after a figure's stop or comma stay, unless a note has that number |
| "the tenant of the 12 months" for "the tenant 3 of the 12 months" | A number between a noun and a small word beat the mark that had run into "§ 36043" | Both are in doubt |

**Tests.** `web/room/test/exactness.test.ts`, and the cases `1483-…`.

**Cost.** In 144 opinions as texts, 4 of 1,312 marks that were left out are now in doubt, and the places in doubt rose from 10 to 19.
