# Bug 622: the API searched a list from before what the device had read or written

**Fixed,** but for what the page or another program sees while the room runs. Found by a tester of the clients, in a review made within the project, apart from the code, on real processes.

**How it showed.** After `put` and `get`, a room that had just started with the same state answered `v1/search` without that document, 10 times of 10.
And after an upload through the API whose refresh failed, the list lacked it for up to five minutes. Each reply did name its snapshot.

**The cause.** The room held its list only to its own retrievals ([bug 620](bug-620-a-list-ran-ahead-of-the-head.md) has how).

**The fix.** It also holds it to the device's head at its start, and to a receipt whose refresh failed. Until the list is there, or a refresh has succeeded, `v1/search` answers `no_catalog`,
and the room tries again every 5 s. No name that is read has a part in this.

**Tests.** The second of [`going-back.test.js`](../testing/browser/going-back.test.js) and `a_list_that_lacks_the_rooms_own_write_is_withheld_until_a_refresh_succeeds` failed without the fix.

**Still open.** A tester saw `v1/search` answer from snapshot 3 after the page of the same `lanternfold open` had read at 4 and written at 5. That lasts until the next refresh, or retrieval through the API.
Holding the list to the page's heads too would refuse searches after every commit that an open page sees, and make the command refresh every 5 s beside steady writes. We have not tried that.
A test in `going-back.test.js` shows the fault, and is expected to fail.

**Cost.** If the stored list is older than the device's head, as it can be after `get` or `put`, searches are refused until the first refresh ends, and so for as long as the library is out of reach.
`ls` and `search` do the same.
