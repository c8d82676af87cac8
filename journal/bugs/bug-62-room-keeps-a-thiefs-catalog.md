# Bug 62: a room that stayed open went on searching a thief's catalog

**Fixed.** After `replace-root --stolen` the library is back at a lower snapshot. The room listed the thief's forgeries, and not new uploads, until the numbers passed the thief's.

**Cause.** Its index took a listing only if that had a higher number.

**Fix.** It takes any listing that is not the very snapshot that it indexes. Which listing is right is for the client to say.

**Test.** `a_search_follows_the_catalog_to_another_of_the_same_or_a_lower_number`, which failed without the fix. The first case now lists the genuine ruling and the new upload.

**Cost.** None.

**Tried again.** A review made within the project, apart from the code, reran the first case, which needs `--abandon-writes` since the fix of bug 5. That held. It found a relative in the
page, which is fixed as [bug 212](bug-212-a-tab-kept-the-thiefs-number.md).
