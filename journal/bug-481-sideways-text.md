# Bug 481: a PDF's sideways text was cut into letters, and never found

**Fixed.** Text that was set sideways, or on a page that had been turned, came out a letter or two to a line. A search missed its words, and `is:scan` did not list it, since each fragment counted as a word.
The text that `put` stores beside a long PDF was as unreadable. Found by a tester of the clients, in a review made within the project, apart from the code.

**Cause.** Lines were taken to run from left to right on the page as it is shown. The page's reflowing of a PDF assumed the same, and so put a turned page's lines out of order.
The text that the page extracts for an upload was right.

**Fix.** The program measures from the end of the glyph before, along the way that glyph is written. The page turns each piece of text upright, by quarter turns, before it makes lines.
The index's `FORMAT`, which is raised in this version, makes an indexer read every document again.

**Tests.** `lines_are_read_whichever_way_the_text_or_its_page_is_turned`, in `crates/intake/src/pdf/text.rs`, and one in [`showing.test.js`](../testing/browser/showing.test.js).
The page lays out all 676 pages of 36 real opinions as before, and now the same at each quarter turn, where none was.

**Cost.** A long PDF with such pages that is already stored keeps its garbled text until it is put again.

**Limit.** Upright letters that stand one below the other, as in vertical Japanese, are by reading still a line each in the program. That was not tried.
