# Bug 1446: a full line put off a refusal beyond 5 s

**Partly fixed.** Found by a review of the fixes for slow lines, made within the project. An outage that began while the servers' sums filled a reader's line ended a long read after 26 s or more.
An only relay's refusal waited behind up to 8 folds.

**Cause.** Forty connections starve each other, so on a full line no silence counted. A paused server's system also goes on sending what it was given.

**Fix.** While its line is full, a reader counts the servers over connections that carry nothing else ([`full_line.rs`](../../crates/client/src/network/full_line.rs)). Too few answers are only an alarm.
It then hangs up on all, which empties the line, and counts again. If they are there after all, it asks four at a time from then on. An only relay is asked for its status, by a second connection.

These are single runs on busy cores, with a queue of 64 KB. Seven servers were paused 4 s into a long read.

| Line | Refused through the only relay | Refused without one | A read without one and with 6 down, before | And after |
| --- | --- | --- | --- | --- |
| 10 Mbit/s | 3.4, 3.5 s | 4.1, 8.6 s | 14.5 s for 4 slots | 17, 18 s |
| 2 Mbit/s | 3.9, 4.0 s | 5.3, 7.2 s | 14 s | 17, 23 s |
| 1 Mbit/s | 4.2, 4.5 s | 8.1, 11.3 s | 144 s | 34, 43 s |

**What failed.** Believing the first count: on a full line 21 to 36 sound servers missed it. Alarms without the turns: they came again and again, and a read took up to 2.5 times as long.
Judging by the links' own silence after an alarm refused 3 of about 30 sound reads, so that is now only another alarm.

**Cost.** A false alarm loses the sums that were on their way, which can double a plain read's time without a relay. Such a reader has two connections to each server, and briefly more.

**What is left.** Without a relay the refusal often takes over 5 s, since the limit grows with the wait for the first answer. The case took 8 s on busy cores. Through a relay it took 7 s when all 40 were paused.

An only relay that sends filler at 16 KiB a second still holds a read for 20 s a slot. All that it sends is what an honest relay behind a slow line would send, so only asking the servers or a librarian could tell them apart.
That would show them every reader on a slow line. The 5 s are promised only with an honest relay, so that was not done.

**Tests.** The cases `1445-…` and `1446-…`, and those of a full line in [`second_tries.rs`](../../testing/simulation/src/second_tries.rs), which also require the same calls for every name.
