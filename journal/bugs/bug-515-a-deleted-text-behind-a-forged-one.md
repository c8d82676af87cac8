# Bug 515: a second `restore --writer` left a long PDF's text deleted

**Fixed.** The rest of [bug 509](bug-509-a-removal-hid-an-earlier-deletion.md). Found by a tester of that fix, in a review made within the project, apart from the code, on real processes.
A thief deleted a PDF's text, and replaced the PDF and then its new text. The admin undid the last two, and then all three. That exited with 0 and left the text deleted.

**Cause.** A text that arrives with its PDF has no entry in the log, so none said that the name had been empty.

**Fix.** An admin's removal cancels nothing before the last deletion either.

**Test.** `removing_a_forged_text_does_not_hide_the_deletion_of_the_true_one`, which fails without the fix.

**Cost.** None.
