# Bug 27: `purge` left a long PDF's text

**Fixed.** This entry is about texts. [Bug 66](bug-66-failed-removal.md) has the piece that stayed on a disk.

**How it showed.** After an export and an import, the text of a PDF whose name is no path was an ordinary document, and outlasted the PDF's purge. And `purge x.pdf.txt` left the text's earlier versions restorable.

**The causes.** The export put that text into `other/`, which is imported. A text's versions had the tag of its PDF alone.

**The fix.** Such texts go into `other-texts/`. A text's versions have a tag of their own, which a purge of either name strikes. Purging only the text still leaves the PDF, and its earlier versions with their texts.

**The tests** are `a_text_whose_name_is_no_path_still_goes_with_its_pdf_after_an_import` and `a_purge_of_a_text_takes_its_earlier_versions`. Both fail with the program from before. The first case passes.

**The cost.** A purge lists three tags (part of version 3). An export that an earlier program made still has such texts in `other/`: remove those files, and their lines in its index, before importing it.

**Tried again.** A review made within the project, apart from the code, read the tags against deletions, corrections and restores in one commit with a purge. The fix held, within the limit that is named above.
