# Bug 2180: a name server that came back refused a read

**Fixed.** Found by [the recorder](../measurements/last-check.md#the-runs), with seed 847348. Every node was up, and two commands were told that only 19 of 40 servers are available, and that neither relay could be reached.
That record was not kept. The case gives the same message after the same time, 4 to 5 s, in 3 of 3 reads.

**Cause.** The first name server was silent as the read began, and came back while the reader was asking for the servers' names. The later names were found at once, so [the line's clock](bug-1151-silent-name-servers-stopped-writes.md) took the name server for sound, and ran.
But the system still waited 5 s for each question that had been lost, and a host had only one look-up under way. After 2 s those hosts counted as down.

**Fix.** In [`names.rs`](../../crates/net/src/transport/names.rs), a late look-up of a host that has no address yet is hedged with up to five more, once any name has been found quickly.
They follow each other by 200 ms and the time of the quickest look-up, [while no other name is found](bug-2241-repeated-look-ups-swamped-a-slow-name-server.md). No time limit has changed. The case's reads now take 2 s.

**A first version** hedged once. That mended this, but would have left a quarter of the names late in [bug 2101](bug-2101-a-dead-name-server-that-is-asked-in-turn.md).

**Not chosen:** keeping the clock stopped for the earlier look-ups. A relay whose operator's name server is down would then put off every refusal by 5 s.

**Cost.** A silent host that was never found takes up to six threads for each look-up, and is asked for six times as often.

**What is left.** A name server that goes down, and stays down, after it has found some name is [bug 2182](bug-2182-an-open-reader-does-not-wait-for-names.md).

**Tests.** The case 2180, and `a_lost_question_is_asked_again_a_few_times_and_only_once_some_name_was_found_quickly`.
