# Bug 743: paging skipped near misses once a full match was added

**Fixed.** Found by a tester on real processes, in a review made within the project, apart from the code.

**How it showed.** A search of three words listed six documents that each lacked one. After the first page of two, somebody added a document with all three. The second page was empty, and said that it was the last.

**Cause.** Documents that lack a word are listed only if no other is found, and each page decided that anew.

**Fix.** The cursor says whether its list has such documents, and later pages then have them too. The web page keeps to one snapshot, and needed no change.

**Test.** `paging_through_near_misses_goes_on_when_a_full_match_is_added` failed without the fix. The tester's case now lists all six.

**Cost.** Such a `next` has the highest bit of its number set. Earlier cursors work as they did.
