# Bug 448: `restore --writer` dropped the text of a long PDF whose own name ends in `.txt`

**Fixed.** Found by a tester of the operator's tools, in a review made within the project, apart from the code, on real processes. The command exited with 0, and 11 and 21 of 30 such texts were missing in two runs.

**Cause.** Names that end in `.txt` were restored after the others, all at once. Such a PDF went with its own text, and if it came second it removed that.

**Fix.** Names go in the order of how many times they end so.

**Test.** `a_text_is_restored_after_its_pdf_whatever_that_is_called`. The first case now keeps 30 of 30.

**Cost.** One more reading of the log for each further `.txt` that some name has.

**Tried again.** Another tester, in a review made within the project, apart from the code, tried to break this on real processes. It held in 6 random rounds of undoing, where the old program failed 2 of 3.
