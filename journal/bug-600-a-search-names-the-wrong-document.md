# Bug 600: after many deletions and uploads, a search of the text can name the wrong document

**Partly fixed.** It happened in one library of four after great changes. It now takes a rare chance, or two names with one hash.

**How it showed.** Found by reading, during an attempt at [bug 522](bug-522-an-import-hid-indexed-documents.md), and then shown with the Rust reader's numbering alone. Of 100,000 indexed names 10,000 went and 10,000 others came.
In 10 such libraries of 40, between 1 and 9 documents got the number of another, and so would be found by that one's words. It lasts until the index is next updated. The page followed the same rule.

**The cause.** If a bucket has one name fewer than the roll says, the device takes the difference of the XORs for the key that went, provided that this belongs to the bucket.
Where two went and one came, it belongs about once in 2,500 times. That is more often than once in 10,909, since the XOR of three numbers is now and then the sum of two less the third.

**The fix.** The other 2,499 times give the matter away. So if any bucket that is one short fails the check, both readers believe none of those buckets, and count their documents in `unsearched`.
An error then needs every such mixed bucket to pass. Whatever the number of changes, that is at most about 1 in 2,500, and with changes at random at most about 1 in 7,000, where one mixed bucket is to be expected.
Neither one deletion nor deletions without uploads can set the rule off. It depends on the roll and the listing alone, and not on what was typed.

| Deleted, and as many uploaded | Libraries with a wrong number, before | After | Hidden of 100,000, before | After |
|---|---|---|---|---|
| 100 | 0 of 100,000 | 0 | 11 | 11 |
| 300 | not tried | | 105 | 340 |
| 620, about the worst | 26 of 100,000 | 11 | 439 | 3,051 |
| 2,000 | 70 of 10,000 | 0 | 3,967 | 16,425 |
| 10,000 | 89 of 400 | 0 | 41,442 | 54,630 |

That is the Rust reader's numbering, with 10,909 buckets. To count errors up to 2,000, we left out the names that stay. The hidden are averages of 100 libraries or more.

**Tests.** `no_document_gets_the_number_of_another` and `numbering.test.ts` were seen to fail without the fix. The latter and `everyday_deletions_hide_nothing_and_what_many_hide_is_counted` hold both readers to the same counts.

**Cost.** After hundreds of deletions and uploads, bug 522 hides more documents until the next update, as the table shows. No format changes.

**An attempt that failed.** Never undoing a deletion also misnumbers none. But then a single deletion hides all others of its bucket, about nine among 100,000, which makes bug 522 an everyday matter.

**What is open.** The chance above. Also, a new name that has the same 32-bit key as a deleted one takes its number. For random names the chance of such a pair is deletions × uploads / 2³²: 1 in 430,000 for 100 of each, and 1 in 43 for 10,000. A writer can also choose such a name.
The roll is the same for either name, so no reader can tell them apart. Both need longer keys in another format of the index, which we have not tried.
`known_bug_600_a_new_name_does_not_get_the_number_of_a_deleted_one_with_its_key` is expected to fail.
