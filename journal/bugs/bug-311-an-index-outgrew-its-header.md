# Bug 311: one writer could make the index of the text too large to be updated

**The fix below has been removed with the limit:** a directory that outgrows the header [now goes into blocks](../decisions/search-without-a-listing.md), as it does in `larger_parts_are_made_anew_while_the_recent_one_goes_on`.

**Fixed.** Found by reading. The header has a few bytes for each block, and may have 64 KiB. A few thousand files of different words would fill that. Every update then failed, and named no document:
nobody's uploads could be found any more, and the words of purged documents stayed.

**Fix.** If a recent part does not fit, the whole is made anew. If that does not, the indexer leaves out the texts with the most different pairs of words, and builds again. They count as documents without text, so the report
and `is:scan` name them. It tries them again at each purge of the index.

**Test.** `documents_of_too_many_different_words_are_named_and_keep_no_others_out_of_the_index`, with a header of 100 bytes. It fails if nothing is left out. Nothing was run at the real limit.

**Cost.** A full index is built twice or more at each purge. An honest document that is richer than the hostile ones goes first. The first build must still fit in the indexer's memory, as any library must.

**Tried again.** Another tester, in a review made within the project, apart from the code, tried to break this on real processes. It held at the real limit, with 14,000 files.
