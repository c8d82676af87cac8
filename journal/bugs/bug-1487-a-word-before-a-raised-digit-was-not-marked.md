# Bug 1487: a search's word was not marked before a raised digit

**Fixed.** A review of the page, made within the project, found it. A document opened from a search for "section 1988" left "section 1988²" unmarked.

**Cause.** Raised digits were lowered before the ends of words were looked for.

**Fix.** Whole words are looked for with the digits raised too, in `web/room/src/viewer/matching.ts`.

**Test.** `1487-a-word-before-a-raised-digit-is-not-marked.py`.

**Cost.** A second pass over the text for each term.
