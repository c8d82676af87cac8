# Bug 1072: a deleted long document was still served, and a search told a deleted document's words

**Partly fixed.** Found by reviews of earlier leads and of disasters, made within the project.

**The long document.** Servers answered from a dropped row for up to 75 minutes, for the reads that were under way, where the guide promises 8 s. They now stop 8 s after any of its documents is deleted, also if it was replaced first.
All reads that cover the row begin again, since otherwise its reader alone would. That is the cost: a read of over 8 s fails if three such deletions fall into it. A replacement keeps its lease, as [slow lines](../decisions/wide-rows.md) need.

**The words.** In a large library a result is tested by its name. A placeholder under a deleted name was therefore listed, as a near miss, for the deleted text's words. A search of the text now lists no document that has changed since it was indexed.
The cost is that one whose details alone were corrected is also missing until the indexer's next round. It is counted, [whatever the words](bug-1460-unsearched-tells-a-deleted-documents-words.md).

**What is left,** until an indexer has run. A large library's `total` counts a deleted document that lies beyond the page, since a search can look up only 12 names. A search by name finds a reused name by the deleted document's title.
Mending either would not close the leak: any reader of the collection can fetch and open the blocks, and only an indexer can make new ones. A librarian could only erase the whole index at each deletion, which would end all searching in a library that deletes.

**Tests.** The cases `1072-…`. That of the total is expected to fail. The simulation has `so_does_a_deletion_once_no_query_may_reach_the_document_…`.
