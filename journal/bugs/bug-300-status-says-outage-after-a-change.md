# Bug 300: `status` reported an outage for a moment, though never more than 6 were down

**Fixed.** It gave no wrong document, and refused no read.

**How it showed.** Found by the tester who checks the promises, in a review made within the project, apart from the code, at `73becec`. The record of that run was not kept. Two calls of `status` exited with 4.
Six servers had returned 1.1 and 1.5 s before, and said that they were ready, and six others had then gone. Every read that lay within those moments was answered. That breaks P87 and P89.

**The cause.** `status` printed one survey by one relay, which counts a server as down if a single call to it fails or takes 1.2 s. A retrieval gives such a server time to show itself.
On real processes we cut six servers off for 3.5 s, and killed six others as soon as they were back. `status` reported an outage in 2 of 8 rounds, each time within 0.2 s. After a restart in place of the cut it never did.

**The fix.** While a cell has too few servers ready, `status` and `doctor` with a profile ask again once a second, until 2 s have passed (`Client::tried_status`).

**Test.** `status_reports_no_outage_for_a_server_that_its_relay_misses_for_a_moment`, in the simulation, was seen to fail without the fix.
With the fix, none of 8 such rounds on real processes reported an outage, and 5 of them took over a second.

**Cost.** In a real outage those commands take about 2 s longer. The page and the room's API still show each survey as it comes.

**Tried again.** A tester of the fixes, in a review made within the project, apart from the code, saw all 18 calls exit with 0 while the six missing servers kept changing, and all 5 exit with 4 while seven were paused.
