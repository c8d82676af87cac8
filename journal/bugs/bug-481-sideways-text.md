# Bug 481: a PDF's sideways text was cut into letters, and never found

**Fixed.** Text that was set sideways, or on a page that had been turned, came out a letter or two to a line. A search missed its words, and `is:scan` did not list it, since each fragment counted as a word.
The text that `put` stores beside a long PDF was as unreadable. Found by a tester of the clients, in a review made within the project, apart from the code.

**Cause.** Lines were taken to run from left to right on the page as it is shown. The page's reflowing of a PDF assumed the same, and so put a turned page's lines out of order.
The text that the page extracts for an upload was right.

**Fix.** The program measures from the end of the glyph before, along the way that glyph is written. The page turns each piece of text upright, by quarter turns, before it makes lines.

**Tests.** `lines_are_read_whichever_way_the_text_or_its_page_is_turned`, in `crates/pdf/src/tests.rs`, and one in [`showing.test.js`](../../testing/browser/showing.test.js).
Both were seen to fail without the fix, and the tester's six PDFs are all found. Of 36 real opinions, the program reads and the page lays out all 676 pages exactly as before.
The page now also lays each out the same at every quarter turn, which it did for none.

**Cost.** The format of the index of the text is now 3, so an indexer reads every document once more, and the text cannot be searched until it has.
A long PDF with such pages that is already stored keeps its garbled text until it is put again.

**Limit.** Upright letters that stand one below the other, as in vertical Japanese, are by reading still a line each in the program. That was not tried.

**Tried again.** Another tester, in a review made within the project, apart from the code, tried to break this on real processes. 12 of 12 PDFs were found, mirrored and diagonal ones among them. The page was not tried.
