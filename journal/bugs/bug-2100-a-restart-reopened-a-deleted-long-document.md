# Bug 2100: after servers restarted, a deleted long document could be read again

**Fixed.** Found by a test of the core, made within the project. A long read was suspended, its document was deleted, and 15 s later all servers restarted. The read went on, and got all of it. The guide says that no query can after 8 s.

**Cause.** That of [bug 546](bug-546-a-restart-reopens-a-deleted-document.md), whose fix covered only plain queries. A start applies the manifests since the checkpoint again, which gave each deleted row its 8 s anew.

**Fix.** A deletion that is no newer than the head on disk at the start ends the row's lease at once. A row that was only replaced keeps its lease, so that long reads outlast restarts.

**Test.** `a_restart_does_not_give_a_deleted_document_its_time_again`.

**Cost.** If over 6 servers restart within 8 s of such a deletion, the long reads under way begin again, whichever document they want. On a slow line that can make them [take several times as long](bug-2253-a-long-read-that-begins-again-leaves-its-relay.md).
