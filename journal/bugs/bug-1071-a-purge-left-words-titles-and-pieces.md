# Bug 1071: a purge left words and titles on devices, and pieces on a server and a worker

**Fixed.** Found by reviews of a tenant's work, of earlier leads and of the known issues, made within the project.

| What stayed | Cause | Fix |
| --- | --- | --- |
| Every document's words, on the device of an admin who had purged before | `purge` and `reseal` left the indexer's cache | They remove it. One that `index` made goes when a later command of that admin has heard of a purge |
| The title, on a device that was open | It stores each manifest, with the index and with the listing | Whichever part hears of a purge removes both from the store, and the index is stored afresh |
| A long upload, on a server that was paused | It caught up from a checkpoint, and so never saw the commit that ends the upload | After such a jump an upload stays for 8 s unless it goes on, and nothing counts as erased meanwhile |
| A part, on a worker that left the list while its server was stopped | The server forgot it | It notes its workers in `workers-engaged`, and the purge names the worker until its lease has ended |
| A blob of an old checkpoint, whose write took over 20 s | The server stopped looking for it | It follows each such write to its end. Until then, or if a removal fails, nothing counts as erased |

Dropping all unfinished uploads at the jump would not do: pieces that waited in the paused server's sockets arrive after it.

**Tests.** The four cases `1071-…`, `whichever_part_hears_of_a_purge_…`, `an_upload_that_may_have_been_purged_unseen_…` and `a_blob_is_removed_however_late_…`.

**Cost.** An admin who never ran `index` reads every document's text anew at each purge. A device that was open downloads the listing at its next start, and cannot search offline until then.

**Limits.** An open reader has the sealed title in its memory until it closes. Only a librarian can merge runs, and to have all open readers download the listing at once was judged worse.
A purge that is killed leaves its cache until that admin's next command.
