# Bug 1890: a device's own burst of reads on a slow line is refused as an outage

**Open.** Found by a review of the fixes for stalled reads, made within the project. It is older than those.

**How it showed.** Every node was up, and slots had 16 KiB. `lanternfold open` on 250 kbit/s was asked for 20 or 40 documents at once. In 18 of 18 bursts some or all were refused, mostly for want of servers. Ten at once all completed.

**Cause,** inferred and not traced. The queries fill the uplink, which the line's clock [cannot see](bug-1153-a-slow-line-passed-for-an-outage.md). The relay seems late, and the reader turns to 40 servers over the same line.

Five at a time were refused too, in one of two runs on an overloaded machine. One and two at a time completed.

No fix was tried.

**Test.** The case 1890, which is expected to fail. It was refused 37 of 40 reads.
