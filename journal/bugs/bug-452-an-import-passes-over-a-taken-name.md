# Bug 452: an import passes over a text in silence if a document has taken its name

**Fixed.** This is the rest of [bug 442](bug-442-texts-that-an-import-dropped.md). Found by a tester of that fix, in a review made within the project, apart from the code, on real processes:
a writer replaced `scan.pdf.txt`, the export was imported into the same library with exit code 0, and that name still gave the forgery. An import into a new library is not affected.

**Cause.** A text never displaces a document that somebody uploaded. The librarian leaves it out, and the receipt does not say so.

**Fix.** Once its writes have settled, an import that sent texts fetches the list of names. It names each text whose place a document has, says to remove that, and exits with 2. If it cannot get the list, it names them all.

**Test.** `a_text_whose_name_a_document_has_taken_comes_back_or_is_named`, which is the first case, on real processes, and fails without the fix.

**Cost.** Such an import downloads the list of names.

A tester also suspected that an import keeps a forgery's details where the export has none. It does not: `a_document_that_had_no_details_keeps_none_of_a_forgerys` passes with and without this fix.
