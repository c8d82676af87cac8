# Bug 600: after many deletions and uploads, a search of the text can name the wrong document

**Open.**

**How it showed.** Found by reading, during an attempt at [bug 522](bug-522-an-import-hid-indexed-documents.md), and then shown with the Rust reader's numbering alone. Of 100,000 indexed names 10,000 went and 10,000 others came.
In 10 such libraries of 40, between 1 and 9 documents got the number of another, and so would be found by that one's words. It lasts until the index is next updated. The page follows the same rule.

**The cause.** If a bucket has one name fewer than the roll says, the device takes the difference of the XORs for the key that went, provided that this belongs to the bucket. Now and then it does so although two went and one came.

**An attempt that failed.** Without that rule, no document was misnumbered in those 40 libraries. But then a single deletion hides all others of its bucket, about nine among 100,000, which makes bug 522 an everyday matter. So we kept the rule.
The roll's six bytes have nothing else to check it by. A longer checksum would, and that takes another format of the index.

**Test.** `known_bug_600_no_document_gets_the_number_of_another` is expected to fail.
