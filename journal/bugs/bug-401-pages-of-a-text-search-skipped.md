# Bug 401: the pages of a search of the text skipped and repeated documents

**Fixed.** `--after` now holds for `--text` and `--citing` as it does for names.

**How it showed.** Found by a tester of the clients, in a review made within the project, apart from the code. With one `rm` between two pages, a match that was there throughout was on neither. After one indexed `put`, one was on both. That breaks P86.

**The cause.** The cursor was a plain offset.

**The fix.** Every write changes the scores, so the last score would not do either. The cursor now lists a short hash of each result so far, and a page has the best of the others. It never leaves the device.
The page for browsers was not affected: it lists its results anew when the catalog changes.

**Test.** `pages_of_a_search_of_the_text_neither_skip_nor_repeat_a_document_while_others_are_written`. It fails with the program from before the fix.
In the first case nothing is skipped or repeated now. A document that is added between two pages comes on a later one, even if it would have ranked first.

**Cost.** Such a cursor grows by 12 characters for each result, to about 12,000.

**Tried again.** A tester of the fixes, in a review made within the project, apart from the code, paged through 900 results under writes with no skip or repeat. Of 1,100 results, 18 of the first 1,000 never came, probably because they fell past the documented cap; that was not confirmed.
