# Bug 1601: one librarian on a slow line failed puts that the others could take

**Open.** Found by a review of faults of librarians, made within the project. With the first of three sending at 2 Mbit/s, a put of 250 KB was left in doubt after 5 s. It succeeded if that librarian was dead.

**Cause.** That librarian fills its own line, takes the servers for lost, and says so after about 5 s. A writer looks for another only in its first 4.4 s.

**What was tried.** After such word the others got half a second to say that they hear from the servers, unless that would take a timely refusal beyond 5 s. Then 1 put of 12 failed, where 2 of 3 had.
That one's word came at about 5 s, which probably left no time. The librarian should not take its own full line for an outage.

**Test.** The case `1601-…` shows it.
