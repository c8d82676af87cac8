# Bug 442: an import silently dropped a text that it could not make anew

**Fixed.** An import stores the exported text with its document, or names it and exits with 2.

**How it showed.** A writer stored a long scan with the text that had been read from it. The export held `texts/scan.pdf.txt`. The import exited with 0, and `get scan.pdf.txt` with 3. Found by a tester of the operator's tools, in a review made within the project, apart from the code.

**The cause.** The import never looked at `texts/`. It parsed each PDF again, and took any failure, also a time limit on a busy machine, to mean that there was no text.

**The fix.** The exported text is checked against the index, and goes in the same commit as its document. If it is damaged or missing, the document is still stored, with a text made anew if there can be one, and the file is named.
So is a text that cannot be tied to its document: one whose document an incomplete export lacks, or that is not long in the new library, or a text that is too long there.
Those are not stored alone unless they are added to the command, since deleting or purging the document would then leave its words behind.

**The tests** are `a_text_that_cannot_be_made_anew_comes_back_with_its_document_or_is_named` and `a_text_whose_document_is_short_here_or_was_lost_is_named_and_can_be_stored_alone`. Both fail with the program from before the fix. The first case now passes.

**The cost.** A copy of an export without `texts/` now imports with exit code 2. As before, a long PDF of which the export lists no text gets one if it can be made,
and a text never takes the place of a document that somebody has uploaded under its name.

**Tried again.** Another tester, in a review made within the project, apart from the code, tried to break this on real processes. 140 texts came back. It found [bug 452](bug-452-an-import-passes-over-a-taken-name.md).
