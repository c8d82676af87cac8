# Bug 1120: the indexer undid the reading of scans, and took Tesseract's failure for an empty page

**Fixed.** A review of the outside services, made within the project, found it.

**Cause.** Tesseract was looked for once, at the start. It was not given `TESSDATA_PREFIX`, and any failure meant no words.

**Fix.** Each update that lacks a working Tesseract looks again, and tries it on a blank picture. Once one works, the indexer forgets what it has read.
When a page fails, the blank picture tells whether the page is to blame or the program. In the second case the document is read again, the log has a warning, and `index` fails after it has published the rest.

Treating every failure as one of the document was rejected: a PDF with one scanned page would have lost its typed pages too.

**Cost.** One run of Tesseract at each start of an indexer, and one pass over the library when it appears.

**Tests.** The two cases `1120-…`.
