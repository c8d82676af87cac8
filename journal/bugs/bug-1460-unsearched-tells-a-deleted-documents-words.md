# Bug 1460: `unsearched` told which words a deleted document had

**Fixed.** Found while fixing [bug 1072](bug-1072-a-deleted-document-was-served-and-probed.md), which has the other ways to probe them. In a large library, `unsearched` counted a reused name only if the deleted text had the words.

**Cause.** A search counted the changed documents among its own results, since it knew of no others.

**Fix.** The count now comes from [the library's tally of writes](bug-1116-nothing-matches-a-new-document.md), which is the same for any words.

**Tests.** The case `1460-…`, and `a_replacement_counts_as_unsearched_whatever_the_words_…`.
