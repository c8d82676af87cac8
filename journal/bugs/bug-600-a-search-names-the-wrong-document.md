# Bug 600: after many deletions and uploads, a search of the text can name the wrong document

**Fixed,** by a new format of the index. It happened in one library of four after great changes.

**How it showed.** Found by reading, during an attempt at [bug 522](bug-522-an-import-hid-indexed-documents.md), and then shown with the Rust reader's numbering alone. Of 100,000 indexed names 10,000 went and 10,000 others came.
In 10 such libraries of 40, between 1 and 9 documents got the number of another, and so would be found by that one's words. It lasts until the index is next updated. The page followed the same rule.

**The cause.** If a bucket has one name fewer than the roll says, the device takes the difference of the XORs for the key that went, provided that this belongs to the bucket.
Where two went and one came, it belongs about once in 2,500 times. That is more often than once in 10,909, since the XOR of three numbers is now and then the sum of two less the third.
Also, a new name with the same 32-bit key as a deleted one took its number, as in one library of 43 after 10,000 of each.

**The fix.** In format 4 of the index a key has 52 bits, and the roll has a second block. Each bucket's XOR now covers the whole keys and 28 bits of a hash of each, so a key that seems to have gone can be checked.
After 10,000 deletions and as many uploads, two names share a key in about one library of 45 million, and a mixed bucket passes more seldom still. Those chances are calculated, not measured.
A writer can search for such a name, but gains nothing: replacing a document also leaves its name to be found by the old words until the next update.

**Tests.** `a_new_name_does_not_get_the_number_of_a_deleted_one_whose_key_begins_alike` and `two_names_that_went_and_one_that_came_are_not_taken_for_one_that_went` failed without the fix. `numbering.test.ts` has the same cases,
and it and `cases.json` hold both readers to the same results. `no_document_gets_the_number_of_another` tries 40 large libraries.

**Cost.** A search has room for 14 blocks of words, where it had 15. With a recent part that is 7 words as before. Each change in the header takes 3 bytes more, and each name is hashed twice. Numbering 100,000 under Node took about 35 ms in place of 20, on a busy machine.
Readers refuse an index of another format, and say so. The indexer makes it anew at its first update, for which it reads every document again.

**Attempts that failed.** Never undoing a deletion misnumbers none, but then a single deletion hides about nine others among 100,000.
Our first fix believed no bucket that was one short once any such had failed the check. That left a wrong number in 11 of 100,000 libraries after 620 deletions and as many uploads, and hid 3,051 documents there in place of 439. That rule is gone.
