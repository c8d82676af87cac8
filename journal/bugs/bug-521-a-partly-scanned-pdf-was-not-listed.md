# Bug 521: a PDF that is scanned in part was not listed by `is:scan`

**Fixed.**

**How it showed.** Found by a tester of the clients, in a review made within the project, by reading the code. A typed motion with scanned exhibits averages over 30 words a page, so nothing said that the exhibits were not searched. That breaks P84.

**The cause.** Only the average was looked at, since a page with few words may as well be blank.

**The fix.** The parser also adds up the pictures of each page. One page with under 30 words, of which pictures cover a quarter, has the PDF listed. Its words are indexed as before.

**Test.** `a_pdf_with_a_scanned_page_is_listed_as_a_scan_however_many_words_its_other_pages_have` fails with the program from before the fix. It also has a blank page, a seal, and a scan whose text was recognised, none of which is listed. Nor is any of 36 real opinions.

**Cost.** A PDF with a page that is a photograph or a map is listed too. A scan on a page that also has 30 words of text is taken for recognised. An indexer's cache from an earlier commit lacks the mark, and `index --rebuild` with an empty state folder gives it.

**Tried again.** A tester of the fixes, in a review made within the project, apart from the code, showed two scans that were not listed: one whose two filing stamps came to 30 words, and one that was painted as a pattern.
Numbers no longer count among such a page's words, and an area that is filled with tiles counts as a picture, so a hatched drawing with few words is listed too.
`a_scanned_page_is_listed_if_two_courts_have_stamped_it_or_it_is_painted_as_a_pattern` was seen to fail without that.
