# Bug 713: words that a PDF both fills and strokes were read twice

**How it showed.** Found by a tester of the clients, in a review made within the project, apart from the code, on real processes. Word processors draw bold so if a font has none. The stored text of a long PDF had such words twice, and a phrase through them could be missed.

**The cause.** The interpreter draws such a run twice, and each was taken for more text.

**The fix.** A run that repeats the one before it, in the same place, is passed over.

**Test.** `words_that_are_filled_and_stroked_are_read_once` was seen to fail without the fix.

**Cost.** None. A text that was stored before stays as it is until its PDF is uploaded again.
