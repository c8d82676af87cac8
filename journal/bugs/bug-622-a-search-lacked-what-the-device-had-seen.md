# Bug 622: the API searched a list from before what the device had read or written

**Fixed.** Found by a tester of the clients, in a review made within the project, apart from the code, on real processes.

**How it showed.** After `put` and `get`, a room that had just started with the same state answered `v1/search` without that document, 10 times of 10.
And after an upload through the API whose refresh failed, the list lacked it for up to five minutes. Each reply did name its snapshot.

**The cause.** The room held its list only to its own retrievals ([bug 620](bug-620-a-list-ran-ahead-of-the-head.md) has how).

**The fix.** It also holds it to the device's head at its start, and to a receipt whose refresh failed. Until the list is there, or a refresh has succeeded, `v1/search` answers `no_catalog`,
and the room tries again every 5 s. No name that is read has a part in this.

**Tests.** The second of [`going-back.test.js`](../../testing/browser/going-back.test.js) and `a_list_that_lacks_the_rooms_own_write_is_withheld_until_a_refresh_succeeds` failed without the fix.

**Cost.** If the stored list is older than the device's head, as it can be after `get` or `put`, searches are refused until the first refresh ends, and so for as long as the library is out of reach.
`ls` and `search` do the same.

## What others see while the room runs

**How it showed.** A tester saw `v1/search` answer from snapshot 3 after the page of the same `lanternfold open` had read at 4 and written at 5. That lasted until the next refresh, up to five minutes.

**The fix.** A search reads the device's newest head as it begins, and waits until the list is there. It still sends nothing: the room's clock looks at that head every 5 s, and refreshes if the list is behind,
whether or not anyone searches. Later heads do not put the search off, so steady writes cannot starve it. It answers `no_catalog` after 10 s, or at once if the last refresh failed.

**What we did not do.** Refreshing at the search would spare the wait, but show the relay when someone searched.

**Tests.** "The API does not search a list from before what the page has read", in `going-back.test.js`, failed without the fix. `the_api_searches_no_list_from_before_what_another_program_on_the_device_has_written` tries another program,
and `a_list_that_lacks_what_another_program_has_seen_is_withheld_and_the_clock_alone_refreshes_it` an outage.

**Cost.** Such a search waits up to 5 s and a refresh. The command refreshes and asks for the status once in each 5 s in which the page or another program has seen a new commit, which does not depend on what they read.

## A librarian that the room had not heard of

**How it showed.** A tester replaced the root key, started a room, and replaced the librarian. After `put`, `rm` and `ls` had seen snapshot 7, `v1/search` went on answering from 3.

**The cause.** Once the root key has been replaced, a roster takes every signer that it does not list for a thief's. The room judged the device's head by its own, older roster, and so passed over it.
If the nodes lacked the new roster too, as after a restore, the room also removed that head from the state folder and read the older snapshot. A page passed over it likewise ([bug 621](bug-621-a-page-forgot-what-the-device-had-seen.md)).

**The fix.** If the state folder has a later roster, a stored head is void only if that one says so too. A page takes no pin while the device's head is void by the page's roster and names a later one.

**What we did not do.** The room could adopt the stored roster at a search, but what it then sent might show when someone searched.

**Tests.** `a_running_reader_keeps_the_head_of_a_librarian_that_only_another_program_on_the_device_has_heard_of`, and the last of [`stolen-root.test.ts`](../../web/reader/test/stolen-root.test.ts), failed without the fix.

**Cost.** The stored roster is read and checked only when a head seems void. After such a restore, a running reader refuses to read, as one that starts anew does.
