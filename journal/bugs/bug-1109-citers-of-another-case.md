# Bug 1109: `--citing` and citations' links gave another case

**Partly fixed.** Reviews made within the project found it.

- **A name's earlier case.** Lists of citers are kept under the cited name, and a later part hid only the document. It now [names the cases whose details have changed](bug-1108-citers-were-missed-in-silence.md), and readers pass over the earlier parts' lists about those.
  Before the indexer has heard of a replacement, the answer is cut short, and those lists give no match.
- **An unmarked page of a table.** A citation whose parties share no word with the title is now a near miss, unless they are the citing document's own running head.
- **The same on a shelf that does not know the case.** Its filters now tell with which parties each document gives a citation, and the directory has the case's title. That takes one more of a search's blocks for each citation and such shelf.
  Lists beside the citation's own would have taken none, but any writer could then overfill that block.
- **A correction of details alone, in a small library.** That keeps the serial. So the index now has a hash of each case's details, at about 15 bytes, in the block of its citers. If the listing's differs, only the present citations count, and the answer is cut short.
- **A long title, or no block left to compare the parties.** The directory now has every title, of at most 400 bytes. What could not be compared is a near miss, and the answer is cut short.
  The cost is that a much-cited case's true citers can be near misses too, on a shelf that does not know it.

**What is left:**

- In a small library the parties are not compared for a case that is newer than the index, as `known_bug_1109_…` shows, or beyond a shelf's 4,096. The filters err about one document in some hundreds.
- The page still reads a running head as the parties of a link across a page's end.

The tests are `citers_are_those_of_the_case_…`, `the_parties_of_a_long_title_…`, `what_cites_a_page_with_other_parties_…` and `a_shelf_that_does_not_know_a_case_doubts_…` in `crates/text/tests/shelves.rs`, `a_page_of_a_table_that_nothing_marks_…` in `searching.rs` there, and `citers_are_those_of_the_corrected_details_…`.
