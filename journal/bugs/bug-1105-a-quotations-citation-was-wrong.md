# Bug 1105: a quotation's citation had a wrong name or opinion, or lacked its date or note

**Fixed.** A review of reading in the page, made within the project, found it.

| What happened | Cause | Now |
| --- | --- | --- |
| "Regalbeloit", "Ims Health", "T. Felkner v. Steven Frank Jackson" | The title was guessed from the caption alone, which is in capitals and has whole names | The paper's own sentences spell it, and its running head shortens it (`crates/librarian/src/guessing/cited.rs`). A guess that no head bears out says "name guessed" |
| No date | "[May 24, 2010]" stood below the name of the lower court, and passed for its date | The Supreme Court's date in brackets is its own |
| A footnote was cited as the body | Notes had no numbers | "at 6 n.6", also where it runs on to another page |
| A dissent that began within a page, in unusual words, passed as the court's | Only known openings counted | Any line like an opening, or anything after "It is so ordered", leaves the opinion not identified. So does a change of head from one page to the next whose place is not found |
| The end of a majority's part was credited to the plurality that headed its page | A head spoke for its whole page | Above the part's heading, the opinion is not identified |

**Tests.** `web/room/test/exactness.test.ts`, `testing/browser/exactness.test.js`, and `a_case_is_named_as_its_own_sentences_and_running_heads_name_it`.

**Cost and limits.** More quotations say "opinion not identified". Stored documents keep their guesses until they are put again with `--clear-details`.
A name is not abbreviated as a style manual would have it. The only real opinions that this was checked on are the Supreme Court's.
