# Bug 581: an import made anew a text that had been purged

**Fixed.** Found by a tester of the operator's tools, in a review made within the project, apart from the code, on real processes. After `purge order.pdf.txt`, an export and an import of that export, `get order.pdf.txt` gave the purged words.

**Cause.** An import read a text out of any long PDF for which the export listed none.

**Fix.** A document that was long when it was exported, and has no text in the index, gets none. One that is long only in the new library still gets one. So does one whose text the export could not save, which its line of the index now says with `text_missing`.

**Test.** `a_text_that_was_purged_is_not_made_anew_but_one_that_the_export_lost_is`. It writes `text_missing` by hand: no test makes an export lose a text.

**Cost.** An incomplete export by an earlier version does not say which texts it lost, so they are not made anew. Putting those PDFs without `--details` makes them. Such a `put` also makes a purged text again, as any upload of the PDF does.
