# Bug 522: an import made a search of the text miss older documents

**Fixed** by [serials in the listing](../decisions/readings-and-serials.md#serials), and the roll is gone. What follows is the story until then.

**Partly fixed.** New names now hide far fewer documents, and in a small library none. Deletions still hide some until the next update, and the search says how many.

**How it showed.** Found by a tester of the clients, in a review made within the project, apart from the code. Of 12,000 indexed documents 600 had a phrase. After 6,000 others were put, the search found 558, and said nothing. That breaks P84.

**The cause.** A device works out the documents' numbers from its listing, with a count and an XOR for each bucket of names. It undid one change in a bucket, and dropped a bucket that had more.

**The fix.** Both readers now try each set of names that may have come, up to 32 sets for each name of the bucket, and take the set if just one fits. That undoes any additions to a bucket that then has up to 10 names, and two in one of up to 65.
The documents of the buckets that are still dropped are counted in `unsearched`, which the command and the page show. None of this depends on what was typed.

**Tests.** `an_import_hides_no_document_that_was_indexed` was seen to fail without the fix. `documents_that_deletions_hide_are_counted` tries the count, and `cases.json` holds both readers to the same results. The tester's case now finds all 600.

**Cost.** Numbering takes longer while the index is behind, within the pause that hides the ranking. We did not time it.

**Tried again.** A tester of the fixes, in a review made within the project, apart from the code, found that "Cited by" and "Look in the library's text" dropped the count. They now show it.
"What cites a case says how many documents it could not search", in `research.test.js`, was seen to fail in Chromium without that.

**What is open.** A bucket from which a name has gone, and which has changed in any other way too, is dropped. So is one of a large library with three new names or more.
The roll's XOR cannot give two names that are gone, so this takes another format, or the device's listing as it was at the index's snapshot, which neither reader keeps. We tried neither.
Refusing such searches would end all searching after a few hundred deletions, until an indexer runs. `known_bug_522_deletions_hide_no_other_document` is expected to fail.

**An attempt that failed.** In a model of the roll with random keys, we also undid one deletion with one addition, where just one name fits. With 10,000 of each among 100,000 documents that brought back 11,900 of the 40,600 that deletions hid,
but gave 1.4 documents another's number, on average over five runs, and 93 among a million. A wrong name is worse than a counted gap, so we left it out. The rule for one deletion had the same weakness. Since [bug 600](bug-600-a-search-names-the-wrong-document.md) the roll has longer keys and a check of each. We have not tried this again with those.
