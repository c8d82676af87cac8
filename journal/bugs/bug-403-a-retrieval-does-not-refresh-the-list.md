# Bug 403: the API's description said that a retrieval refreshes the list of names

**Fixed.** The API's list is never older than a document that it has returned.

**How it showed.** Found by a tester of the clients, in a review made within the project, apart from the code. After a retrieval at snapshot 4, `v1/search` still answered from snapshot 2, and said so. `docs/openapi.yaml` said that the room brings
its catalog up to date "as part of each retrieval".

**The cause.** Two documents disagreed. A retrieval brings up to date only what it needs to find a document. [The guide](../../docs/reading-room.md) promises that the list is never refreshed because of what was typed or opened,
and the tests in `crates/lanternfold/tests/room.rs` hold the room to that: an opening is one retrieval and nothing else.

**The fix.** The commits that a retrieval takes in for the index hold the names and details too. The client now keeps up to 1,024 of them, and the room applies them to its list, which sends nothing.
At first it applied too many, which was [bug 620](bug-620-a-list-ran-ahead-of-the-head.md).
If the index was downloaded anew, there are no such commits. Then `v1/search` answers `no_catalog`, and the room refreshes at the next tick of a clock of 5 s.
Both follow from where the index stands after a retrieval that was not refused, and so neither from the name, nor from how it decoded, nor from a search.

**What we did not do.** A search that fetched the list when it was behind would show peers that a search was made, and a program might make one only after a miss.

**Tests.** `the_list_of_the_api_is_at_once_as_fresh_as_a_document_that_it_has_returned` runs on real processes, and fails with the program from before the fix.
`a_list_that_stays_older_than_a_retrieval_is_withheld_and_fetched_anew_however_that_decoded` takes the place of the test that was expected to fail, and `a_part_draws_level_with_another_unless_it_has_missed_a_commit_or_that_one_was_forgotten` tries the client's part.

**Cost.** A retrieval through the API returns only once those commits are applied, which we did not time. After a download of the index, searches are refused for up to 5 s and the list's own download.
A refresh now asks only for the commits that the index has not seen.
