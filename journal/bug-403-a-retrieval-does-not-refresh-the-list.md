# Bug 403: the API's description said that a retrieval refreshes the list of names

**Open.** Only the description was corrected. The room behaves as before, which breaks P34 as it was frozen.

**How it showed.** Found by a tester of the clients, in a review made within the project, apart from the code. After a retrieval at snapshot 4, `v1/search` still answered from snapshot 2, and said so. `docs/openapi.yaml` said that the room brings
its catalog up to date "as part of each retrieval".

**The cause.** Two documents disagreed. A retrieval brings up to date only what it needs to find a document. [The guide](../docs/reading-room.md) promises that the list is never refreshed because of what was typed or opened,
and the tests in `crates/lanternfold/tests/room.rs` hold the room to that: an opening is one retrieval and nothing else. Both cannot be kept, and that one protects readers.

**What was done.** The description now says how old the list can be, and to call `v1/refresh` for a newer one. A room that follows the library could bring its list up to date by the clock, which has not been tried.
`known_bug_403_no_list_is_older_than_a_document_that_the_room_has_returned` is expected to fail.

**Cost.** None.
