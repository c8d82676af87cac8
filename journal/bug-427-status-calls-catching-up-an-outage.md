# Bug 427: `status` reports an outage while servers that are catching up answer

**Open.** Found by the recorder of promises in a long run, in a review made within the project, apart from the code.

**How it shows.** Six servers return and six others go. For up to 4 s `status` exits with 4, which it did in 38 of 393 runs, though no read or write failed.

**Cause.** `status` and relays count only servers that are `ready`. One that is catching up holds a query for up to 3 s while it fetches what it lacks, and most often answers in time.

**Not done.** Counting such servers would call the library sound in [bug 53](bug-53-an-outage-that-moves.md), where they look the same and reads are refused. A server does not know how long its fetching will take.
A false alarm of seconds seemed better than false comfort, and no fix has been tried.

**Test.** `known_bug_427_status_reports_no_outage_while_servers_that_are_catching_up_answer`.
