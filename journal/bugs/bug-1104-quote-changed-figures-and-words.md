# Bug 1104: Quote changed figures and words

**Partly fixed.** What is left is at the end. A review of reading in the page, made within the project, found it:
"$5,100." was quoted as "$5,100.3", "as-applied" as "asapplied", and "sometimes" as "some times". A scrap of a running head came along from a page's end.

**Cause.** Each rule had to give an answer, and its default was silent. A plain number was a mark only in a few safe places, and otherwise stayed as a figure.

## Fix

| What | Rule | Where, in `web/room/src/viewer` |
| --- | --- | --- |
| Marks | Each note that begins on a page has one mark there. Every place with its number is graded, and the best is left out. A tie, or a poor best, reads `[3?]` | `notes.ts` |
| Ends of lines | The document's spelling, then other forms of the word, then the word list, then the halves. Where those do not decide, it reads `[-?]` or `[ ?]`. Reflowed text shows the likelier | `joining.ts`, `spelling.ts` |
| Compounds such as "fund-raising" | If only the list has one as a single word, it reads `[-?]`. That added 13 doubts to the 431 of 164 opinions | `joining.ts` |
| Powers and lettered notes | A note's only mark reads `[²?]` where a power is likelier, and the call of a lettered note `[a?]`. Neither added a doubt to those opinions | `notes.ts` |
| A note that runs on unseen | If its rest is not found on the next page, that page's words are "perhaps in a footnote". No page of those opinions is | `parts.ts` |
| Two heads on one another | Lines of nothing but capitals and the words of labels belong to the head | `parts.ts` |
| Word files and web pages | Their marks, `[1]`, were never left out. A raised number was read as " 2", which made "10 2" of 10², and is now read as raised | `notes.ts`, and `crates/formats` |
| Right to left in a PDF | A line is sorted by place, and Unicode's algorithm turns it into the order of reading | `crates/pdf/src/directions.rs` |

## What a sweep showed

It took 144 opinions as texts, 49 as PDFs, and those 49 again as Poppler extracts them. The judging of hyphens is model-labelled.

| | Before | After |
| --- | --- | --- |
| Marks in texts that stayed | About 450 | None in silence. Those of two tables are in doubt |
| 1,781 pages that are there both as a text and as a PDF, whose raised marks are known | | The same marks on each |
| 7,322 ends of pages | Scraps of heads in 20 files | None has one. 10 have `[…]`, all in tables |
| 199,498 ends of lines in texts | | 587 are in doubt, nine in ten of them in texts that have lost their hyphens |
| 4,196 compounds that we broke at their own hyphen | 334 lost it | 131 lose it, and 167 are in doubt |

Most of those 131 are spelled as one word elsewhere in their document or in the list, or begin with a half that an earlier line had broken.

Files that LibreOffice made of one invented opinion showed what the real ones had hidden. It does not raise a note's own number, nor put a space or a rule of dashes beside it, so nearly every note was quoted as body.

**Tried and dropped.** A soft hyphen proves nothing, since these opinions print "as-applied" with one. A larger word list took away only 6% of the doubts.
To doubt every listed word whose halves are both words would catch "eye-witness". It added 118 doubts to 406 in the texts' bodies, nearly all in words such as "per-son" and "some-times".
With only long second halves it added 27, such as "man-dated" and "them-selves".

**Tests.** `web/room/test/exactness.test.ts`, `testing/browser/exactness.test.js`, and `words_that_run_from_right_to_left_…` in `crates/pdf`.

## What is left

- A text that has lost its hyphens has also lost those of compounds that it has only once, such as "attorney client". Nothing tells that from two words.
- A compound of another kind that the list has as one word loses its hyphen at a line's end, though its writer may have meant "eye-witness". `known_bug_1104` shows both.
- A PDF's raised letter is not known as a note's mark, and is quoted as a letter.
