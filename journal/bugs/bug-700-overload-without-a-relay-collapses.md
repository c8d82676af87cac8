# Bug 700: without a relay, overload collapses

**Fixed later:** readers [hold back from servers that are full](#holding-back). The first part is the entry as it stood.

**Open, and only half explained.** This was entry A15 of [bug 360](bug-360-older-entries.md), which had waited for a quiet machine. No answer was wrong, no write was refused, and the slowest refusal took 4.4 s.

**How it showed.** At `0c7ccfc`, with 40 servers on 4 cores and the generator on others. Each row is one run.

    lanternfold-trial run --documents 2000 --sizes full --direct --rate R --seconds 20

| Offered a second | Reads answered a second | Refused as overload | Missed the deadline | Received by the readers in all |
| --- | --- | --- | --- | --- |
| 60, 90, 120 | All | 0 | 0 | |
| 150 | 146 | 0 | 0 | 12 GB |
| 270 | 158 | 1,710 | 355 | 14 GB |
| 450 | **29** | 7,860 | 681 | 10 GB |

[The target](../decisions/overload.md) is 80% of the capacity when three times as much is offered.

**The causes,** as far as the code and these figures show them. We took no profile.

1. **A refusal is not free.** A relay turns a retrieval away before any server hears of it. Without one, all 40 servers sign for its pin, and read and open its query, before their queues can refuse it.
   That takes from the scan. The bytes suggest that at 450 the servers gave 70% of the answers that they gave at 270, and so that about a fifth of a retrieval's work comes before the queue.
2. **Most answers were wasted.** 10 GB are the answers to about 2,400 retrievals, and about 630 were completed. So servers answered queries that too many others refused or were late with, although a ticket should have them shed the same ones.
   **We do not know why.**

**The test.** `three_times_the_capacity_keeps_95_per_cent_of_it_without_a_relay` passes because the simulation charges nothing for a refusal.
`known_bug_700_overload_without_a_relay_does_not_collapse_where_refusing_costs` charges 22% of a query before the queue, and 29 to 39% of the capacity was then answered. Tickets are random, so that figure varies,
but the time that is left for scans cannot bring it near 80%. The same story answers every read at the capacity itself. **It shows the first cause alone.**

**What failed.** We could not make the simulation waste answers. With each server's speed wavering by up to 90%, at up to 12 times the capacity, and once at 600 reads a second, servers gave at most about a tenth more answers than were used.

**Why it is not fixed.** Asking the queue before opening the query would save only a part of the first cause, and none of the second. Admitting whole retrievals is what a relay is for, and doing it without one is a new design. We tried neither.

**What to do.** Read through relays, and run at least two, since the Rust reader turns to the servers when none works.

## Holding back

A reader without a relay pins before it sends queries, and each attestation has its server's load. A server whose queue is full now says so there, and a reader that hears it from more than 8 of 21 is refused for overload without sending any.
Nine would have refused it anyway, four liars cannot say it alone, and it rests on no name and no decoding. A limit kept by each reader was not built: most readers have one read at a time, or have just started.

| When is a queue full? | Reads answered, in the test's 20 s at three times the capacity. 400 is the capacity |
| --- | --- |
| Never | 116 to 156 |
| While it stands, and half of its room is taken | 312, 330, 343, 344. The test asks for 320, and passed its first run by luck |
| **The same, or it was full within 3 s** | 382 to 389, in 12 runs |

The first rule defeated itself: readers held back, so the queue emptied and no longer stood, and it took 3 s of flooding to stand again. The counts include reads that ended after the 20 s.
A burst is still refused nothing, since a queue must first have stood. It is full only if the direct readers' line is the longest, so a relay's flood does not shut them out. A refused read still costs its pin.

The gain is shown in the simulation alone. On real processes at 5 GB, 76 to 80% of the capacity is answered, [but the old version did about as well there](../measurements/one-machine-overloaded.md).
