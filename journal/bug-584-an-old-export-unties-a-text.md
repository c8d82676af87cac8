# Bug 584: an export in an earlier format unties the text of a long PDF whose name is no path

**Open.** No fix has been tried.

**How it showed.** Found once, with no control, by a tester of the operator's tools, in a review made within the project, apart from the code. A library of `d7075b0` was exported by its own program and imported, as the guide's "Formats" says.
The text of a long PDF called `../odd.pdf` became a document of its own. After `purge ../odd.pdf`, `get ../odd.pdf.txt` still gave its words.

**Cause,** by reading. That program's index does not tell such a text from an upload of the same name. This version's does.

**Test.** None. It needs the earlier program.
