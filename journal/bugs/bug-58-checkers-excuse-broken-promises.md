# Bug 58: the checkers excused broken promises

**Fixed,** for the four excuses that were shown, and two relatives.

**How it showed.** The audit's checker accepted four hand-made records that each break a promise. It now accepts none of them.

| The excuse | Its cause | Now |
| --- | --- | --- |
| Any refusal while the six that are down keep changing | Each node counted as down for 5 s after it was back, so twelve seemed to be down | A node counts as up once it is back. Time to recover is granted only after too many were down at once. |
| A failed verification in that time | It was treated as a refusal | It needs a liar or a damaged disk |
| A device sees a document, and then "not found" | That answer names no snapshot, so nothing compared it | It is held against the newest snapshot that the device had seen |
| An overloaded library says that its servers are down | A declared overload excused any refusal | It excuses no word of an outage |
| The first of these, for reads, in the trials' checker | The same | The same |
| In the simulation a search could fail with any error | Errors were ignored | It needs an outage, as a retrieval does |

**The tests.** `testing/audit/test_check.py` has a record for each of the four, beside the innocent record most like it. The trials' checker has
`six_that_keep_changing_excuse_no_refusal`. One older case said that overload excuses the message "only 33 of 40 servers are available". It now demands the opposite.

**What is still excused.** The trials' checker gives reads 5 s after a real outage where the audit gives 3, gives writes 5 s for each node that returns, and without `--within-capacity`
puts refusals for overload down to the load. The simulation excuses a read that meets an outage at any instant, and counts a server as out until it says that it is ready.
The audit's second recorder was written without the excuses above, and is the one to believe where they differ.

**The cost.** None to the product.

**Tried again.** A review made within the project, apart from the code, gave the audit's old and new checkers 40,000 random records. The new one was stricter for 713, and laxer for 155: after a start that
nobody waited for, its 5 s came on top of the time to recover, which made 8 s for reads where there had been 3, and 10 s for writes where there had been 5. Such a start now has no time of its own,
and the new checker excuses none of those records that the old one refused. By reading, the trials' checker and the simulation's excuse only less than they did.
One run each of `moving_outage` and `restless`, with slots of 16 KiB on 4 busy cores, was kept under both versions of the new checker: 3,865 documents were read, and no read or write was refused.
