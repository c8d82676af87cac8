# Bug 471: after `give-up`, an `older` PDF was restored without its text

**Fixed.** Found by a tester of the fixes to storage, in a review made within the project, apart from the code. A long PDF was replaced, and the new stripes were lost. `restore` brought back the earlier PDF alone, and refused its text.

**Cause.** Each name was salvaged by itself, so the PDF's version was kept without a text.

**Fix.** An earlier version is salvaged with the text that lay beside it at that time, if that can still be read and has not been purged.

**Relatives.** If only the text's stripe was lost, `restore` made the earlier text that of the later PDF. It now comes back as a document of its own.
And salvaging heeded the purge of a text only if its PDF was purged too. That was found by reading, and has no test.

**Tests.** `the_older_version_of_a_lost_pdf_comes_back_with_its_own_text` and `the_older_version_of_a_lost_text_does_not_become_the_text_of_a_later_pdf`, in the simulation.

**Cost.** `give-up` may read one more stripe for such a PDF, and the archive may keep its text twice.

The tests were seen to fail without the fix, and the first case now passes on real processes.
