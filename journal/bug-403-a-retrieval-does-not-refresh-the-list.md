# Bug 403: the API's description said that a retrieval refreshes the list of names

**Fixed,** in the description. The room behaves as before.

**How it showed.** Found by a tester of the clients, in a review made within the project, apart from the code. After a retrieval at snapshot 4, `v1/search` still answered from snapshot 2, and said so. `docs/openapi.yaml` said that the room brings
its catalog up to date "as part of each retrieval".

**The cause.** Two documents disagreed. A retrieval brings up to date only what it needs to find a document. [The guide](../docs/reading-room.md) promises that the list is never refreshed because of what was typed or opened,
and the tests in `crates/lanternfold/tests/room.rs` hold the room to that: an opening is one retrieval and nothing else. Both cannot be kept, and that one protects readers.

**The fix.** The description now says how old the list can be, and to call `v1/refresh` for a newer one. It has no test of its own.

**Cost.** None.
