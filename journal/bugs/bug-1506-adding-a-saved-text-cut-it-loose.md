# Bug 1506: adding a PDF's saved text cut it loose, and a purge missed it

**Fixed.** A review of the clients, made within the project, found it.

The page said that `order.pdf.txt` was already there, but [its question](bug-1502-the-same-pdf-again-lost-its-text.md) had made that text a document of its own, which a purge of the PDF left. A question about a text now changes nothing.
One that brings details is refused. A review of the fix found that they were at first dropped in silence.

**Test.** The case `1506-…`.
