# Bug 1460: until an indexer runs, a reader can test which words a deleted document had

**Open.** Found while fixing [bug 1072](bug-1072-a-deleted-document-was-served-and-probed.md). In a large library, `unsearched` counts a reused name only if the deleted text had the words.

**Cause.** The directory tells when a name last changed, and not whether it was described, replaced, or deleted and used again. A search must find a document whose details were corrected, or else count it.

**Why it stays.** Without the count, a corrected document would be missed in silence. A second number for each name would change the directory, whose hash is in the stored manifests.
And neither would close it: the blocks are sealed for the collection's readers, any of whom can fetch them, and only an indexer can make new ones.

**Test.** The case `1460-…`, which is expected to fail.
