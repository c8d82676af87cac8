# Bug 452: an import passes over a text in silence if a document has taken its name

**Open.** This is the rest of [bug 442](bug-442-texts-that-an-import-dropped.md). Found by a tester of that fix, in a review made within the project, apart from the code, on real processes:
a writer replaced `scan.pdf.txt`, the export was imported into the same library with exit code 0, and that name still gave the forgery. An import into a new library is not affected.

**Cause.** A text never displaces a document that somebody uploaded. The librarian leaves it out, and the receipt does not say so.

**No fix has been tried.** The import could look each such name up once its writes have settled, and name those that are no texts.

**Test.** `known_bug_452_a_text_whose_name_a_document_has_taken_comes_back_or_is_named` is expected to fail.
