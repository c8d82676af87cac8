# Bug 1109: `--citing` and citations' links gave another case

**Partly fixed.** Reviews made within the project found it.

- **A name's earlier case.** Lists of citers are kept under the cited name, and a later part hid only the document. It now [names the cases whose details have changed](bug-1108-citers-were-missed-in-silence.md), and readers pass over the earlier parts' lists about those.
  Before the indexer has heard of a replacement, the answer is cut short, and those lists give no match.
- **An unmarked page of a table.** A citation whose parties share no word with the title is now a near miss, unless they are the citing document's own running head.

**What is left:**

- In a small library, a correction of details alone is not noticed until the next update.
- A shelf that does not know the case cannot compare the parties. `known_bug_1109_…` shows that.
- The page still reads a running head as the parties of a link across a page's end.

The tests are `citers_are_those_of_the_case_…` in `crates/text/tests/shelves.rs`, and `a_page_of_a_table_that_nothing_marks_…` in `searching.rs` there.
