# Bug 584: an export in an earlier format unties the text of a long PDF whose name is no path

**Fixed.**

**How it showed.** Found once, with no control, by a tester of the operator's tools, in a review made within the project, apart from the code. A library of `d7075b0` was exported by its own program and imported, as the guide's "Formats" says.
The text of a long PDF called `../odd.pdf` became a document of its own. After `purge ../odd.pdf`, `get ../odd.pdf.txt` still gave its words.

**Cause.** That program's index does not tell such a text from an upload of the same name. This version's does.

**Fix.** Either guess can do harm: a text outlives a purge, or an upload goes with a PDF. So a file in an older export's `other/` that has the name of a long document's text is named and left out, with exit code 2.
Whoever imports moves it into `other-texts/` if it is the text, or puts it by itself if it is an upload.

**Test.** `an_older_export_that_does_not_tell_a_text_from_an_upload_has_it_settled_by_hand` rewrites an export as that program wrote it. Without the fix it was seen to get the text after the purge. We did not run the earlier program again.

**Cost.** One step by hand for each such file. Where such an export has been imported already, purge `NAME.txt` together with `NAME`.
