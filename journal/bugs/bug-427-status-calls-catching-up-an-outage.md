# Bug 427: `status` reported an outage while servers that were catching up answered

**Fixed.** Found by the recorder of promises in a long run, in a review made within the project, apart from the code.

**How it showed.** Six servers return and six others go. For up to 4 s `status` exited with 4, which it did in 38 of 393 runs, though no read or write failed.

**Cause.** `status` and relays count only servers that are `ready`. One that is catching up holds a query for up to 3 s while it fetches what it lacks, and most often answers in time.
`status` had come to ask again for 2 s if too few servers were ready. But it did not if they were, and every relay was still `blocked` by its last look at them. That is what a run of 15 minutes showed at `91614a8`, 9 times (we read 3).

**Fix.** If an outage rests only on servers that are catching up, or on blocked relays beside enough servers, `status` and `doctor` ask again for as long as a retrieval would wait.
Simply counting such servers would have called the library sound in [bug 53](bug-53-an-outage-that-moves.md), where they look the same and reads are refused.

**Tests.** `status_reports_no_outage_while_servers_that_are_catching_up_answer` and `status_does_not_call_a_relay_blocked_for_what_it_saw_before_the_servers_came_back` failed without the fix.
`status_reports_an_outage_while_servers_have_too_much_to_catch_up_on` shows that it gives no false comfort. The same run of 15 minutes now had no false outage, in 373 runs of `status` and `doctor`.

**Cost.** Where such an outage is real, `status`, `doctor` and the local API's `v1/status` take about 5 s longer to say so.
