# Refusing at the door

## The problem

Beyond its capacity a library kept a queue of 3 s at every relay, and served the oldest first. [At 1.2 times the capacity](../measurements/where-the-time-goes.md#by-phase-at-400-a-second)
a retrieval waited 1.8 to 3.2 s there, and at twice the capacity answered reads waited up to 13 s. Readers without a relay met no such queue, so they took what they wanted,
and relays gave way to them. And 3 refusals for overload were called an outage.

The target: at twice the capacity keep 90% of it, from the fifth second answer within 1.5 s and refuse within 1 s at the p99, and be normal 2 s after the end.
But refuse nothing of a burst of twice the capacity for 2 s.

## The design

[`queue/rules.rs`](../../crates/net/src/queue/rules.rs) has the rules.

- **A queue stands once it goes on growing after a burst would have ended.** Its age cannot tell, since at 90% of the capacity a burst's queue takes 20 s to drain.
  Nor can its length: one of 32 relays has 45 ± 9 waiting after a burst, and 75 ± 12 when it must decide. It counts arrivals less departures, never below zero, as a CUSUM test does.
- **A queue that stands keeps nobody for more than 125 ms,** and serves the lowest ticket and then the newest. That replaced the rules for how many to keep, and whom to cut.
- **Those turned away count as backlog for a round.** A short queue no longer shows who wants how much. This keeps a flooding credential last, and gives each door a share that fits its demand.
- **While nothing is shed, work may stay half as long again,** and the averages span a whole stay.
- **Each server has such a door for readers without a relay,** before the queue of its scan.
- **A relay keeps counting a server whose status is late** but which shows signs of life, for 4.4 s. With 6 down, one status that took 500 ms made the relay call itself blocked,
  which a read of 2 s takes for word of an outage. We found that path by reading, and do not know that it was the one that those 3 took.

## In the model

[`tests/overload`](../../crates/net/tests/overload/model.rs) runs the real queues between modelled readers and servers, so these are **not measurements.** A turn takes 60 ms and 0.6 or 1.2 ms for each query,
which gives a capacity of 856 or 498 a second with 6 silent. Waits are the reader's, in ms, of reads that began from the fifth second on. The control is `c2548d4f`'s queue.
Each cell has one run at each capacity, the higher first. They had 32 relays unless the row says otherwise, and 1 or 3 relays did as well or better at twice the capacity.

| | The control | Now |
| --- | --- | --- |
| **Twice the capacity:** the part of it that is answered | 0.98, 1.00 | 1.00, 1.00 |
| Answered, median / p99 | 3,005 / 5,914, 3,039 / 5,841 | 1,035 / 1,308, 1,078 / 1,354 |
| Refused, p99 | 3,130, 3,130 | 380, 380 |
| At 90%, from 2 s after the end | 2,659 / 3,063, 2,648 / 3,212 | 544 / 708, 614 / 802 |
| **1.2 times the capacity,** after 15 s: answered, p99 | 7,373, 6,333 | 1,182, 1,227 |
| **A burst** amid 75%: p99, with none refused | 2,863, 3,149 | 2,974, 3,360 |
| **90% of the capacity:** median / p99 | 435 / 519, 579 / 709 | 437 / 512, 577 / 709 |
| Reads that waited for a place | 0, 83 | 0, 0 |
| The same as 6 fall silent | 14, 9 | 5, 0 |
| The same with one relay | 270, 174 | 0, 0 |
| The p99 of those 5 s, with 32 relays | 711, 875 | 713, 887 |
| **Twice the capacity, 35% of it direct:** relayed reads, p99 | 3,557, 4,086 | 1,282, 1,317 |
| The parts of relayed and of direct reads that were shed | 0.44 and 0.52, 0.42 and 0.50 | 0.43 and 0.58, 0.42 and 0.56 |

So the queue was not what held reads up as 6 fell silent. The model's gathering is crude, and waits 300 ms for a silent server.
Nor does the model's control show direct readers crowding the others out, which was seen on servers with a tenth of a core.

[The simulation](../../testing/simulation/src/overload.rs) has the real readers, relays and servers, with 6 paused and a capacity of 95 a second. At twice that, one relay answered 1.03 of it with a p99 of 929, and refused within 144.
Three relays answered 0.97 with 1,138, and refused within 285. With a third of the readers direct, **it missed the fifth second:** 0.87, 2,228 and 1,408, with 0.55 and 0.59 shed. Four doors that each carry so little take longer to stand.
From the eighth second the rate and the waits were met, but **the two kinds were not shed alike:** of relayed and direct reads, 0.39 and 0.67 were shed. That test is not in the gate.

## On real processes

`bench/overload 45 --documents 3000` ran in turn with the control, with all nodes and the readers on four cores of a machine whose load was 150 to 190. Its capacity wandered about 40 a second, so these runs are noisy.
**The targets were missed.** There a refusal takes the same cores as an answer, and reads took 0.4 to 0.7 s at half the capacity. The rate swung every 3 s or so, and we have not found why.

| | Answered a second | Answered, p99 | Refused, p99 | Called an outage | Seconds until normal |
| --- | --- | --- | --- | --- | --- |
| The control, p99s over the whole run | 4, 18 | 18,225, 7,646 | 15,624, 4,580 | 73, 0 | Over 7, both times |
| Now, p99s of the worst second from the fifth | 19, 33 | 2,918, 4,307 | 1,011, 2,104 | 0, 0 | 1, 4 |

Offered 130 a second from a cold start, with 1,000 documents, both answered about 41 and had p99s of 15 s. The control called 30 refusals an outage, and the new program 1.

## What else was tried

All with 32 relays. *A late burst* is one with 90% of the capacity before and after it, in six runs. The control refused nothing of those.

| Option | Outcome |
| --- | --- |
| A queue may grow by 16 by chance, after 2 s | Five late bursts had up to 4.8% refused. One relay's refusals tipped its neighbours |
| By 24, or a second's work | Three had up to 1.3% |
| By 32 | None. But at a capacity of 500 the fifth second's p99 was 1,523 to 1,986 |
| By 32, after 1.5 s | Two had up to 0.07%, and that p99 was 1,320 to 1,417. We chose 1.65 s, with which one late burst had 4 of 14,879 refused |
| By 32, and a second test for quick growth | No better than that, for one more rule |
| A scan's queue stands like a door, and keeps 1.2 s | The slowest servers stood for good, and the p99 of refusals was 2,583 |
| A round of 600 ms while shedding, in place of 750 | A p99 about 180 lower. Not taken: a library whose scan is slower than the model's would lose capacity, and go on shedding |
| Keeping a retrieval for 200 ms | A p99 of 1,430 to 1,472, and refusals after 530 |
| Few places for as long as the queue stands | Up to 13 reads were refused more than 2 s after the end, at 90% of the capacity |
| A longer stay alone, as 6 fall silent | With one relay 95 reads waited for a place, where 174 to 270 had. With the longer averages too, none |
| 16 first places at a server's door, as at a relay | Direct readers were shed more than the others, and relays took longer to see the overload |

## Not mended

- **A slight overload, or a small relay, takes longer.** A queue must grow by 32, or by a round's work. At 1.2 times the capacity that takes 5 to 10 s, in which reads wait up to 3 s.
- **Just over the capacity only one kind is shed:** direct readers where there are several relays, and relayed ones where there is one. In a burst up to 0.5% of the direct reads were refused.
- **With one relay, direct readers are shed less:** a fifth of them, against three fifths of the others. A server gives each line its fair share, and there are only two.
- **A search takes several places at once,** so in an overload it is refused more often than a read.
- When servers shed by ticket, the model answered up to 12% more than its capacity. Different slow servers then missed different reads. Choosing whom to ask could get that without shedding.
