# Naming liars

A server that answers wrongly cannot make a reader accept wrong bytes, but it can make retrievals fail. Behind a relay
nobody else can see who did it: the relay holds only masked answers, and a reader must not report that it failed. So the
relay sends queries of its own, called probes, and checks those. A review made within the project, apart from the code,
broke this at `88e7430` in two ways, and showed that a reader's own search for liars could be timed.

## What we had believed

**"A probe is like any retrieval."** Its bytes were. But it asked all 40 servers, came at a fixed rhythm, followed no
pin, and carried a head that was up to a second old. A liar that answered only fresh heads wrongly spoiled 2,026 of
2,250 reads in 45 s, and was never named. We had compared what is in a query, and nothing of what is around it.

**"The decoder names the liars."** It named the fewest servers that would explain the answers. With 37 answers, 4 liars
can add errors that look exactly like those of 3 honest servers, and it named those. We had asked how many wrong
answers a code can correct, when the question was what 4 liars can make it say.

**"Nobody sees how long the search takes."** It stopped at the first explanation and skipped columns without errors, and
it ran only after a first try had failed. Liars could make it quick for one seat.

## Probes that a liar cannot pick out

A probe now goes through the same function as a reader's retrieval, and so has the same queue, choice of servers, widths,
later requests and ticket. What is left is its time and its head, and no one kind of probe gets both right.

- A **twin** leaves together with a reader's retrieval, in an order drawn by lot. It matches whatever a liar could
  notice about the head, the load or the moment. But it always comes in a pair, so a liar could lie only to queries that come alone.
- **Lone** probes come at random times. After a real pin they replay what followed some reader's pin: as many queries,
  as late, and as many snapshots behind. They replayed single retrievals at first, which would have let a liar keep to
  bursts of exactly 4 or 16, the slots of a long document.

Reading the code showed one more way to tell a probe. Any server may ask a relay for its status, whose count of retrievals rose just before
a reader's queries left and never before a probe's. It now rises afterwards.

Probes are scans, so all relays share 5 a second for each cell, in proportion to their readers. That is 0.8% of the
peak. A relay works out its share from the servers' own counts of queries. With several relays each would then take
minutes to catch an occasional liar, so they ask each other whom they have caught. Such a hint convicts nobody. It gives
the relay the whole budget for up to 30 s, and one relay's hints count for no more than a tenth of the time.

## A verdict that liars cannot steer

| Way | Needs | Outcome |
| --- | --- | --- |
| Name the fewest that explain the answers (`88e7430`) | | Can be steered |
| List every set of up to 4 that explains them, and name those in all of the sets | 91,390 sets, and a probe of everyone | Sound. But with 36 or 37 up, 4 liars can keep two explanations open for ever. Worked out, not built |
| Have servers sign their answers, so that one relay's proof serves all | A signature checked on each of 22,000 answers a second | Not built |
| **Examine the probe** (`4d55efc`) | 8 more queries to everyone, only after a lie | Exact |

Once a probe's answers disagree, there is no secret left to keep. The relay sends one share's query to every server.
Those answers are a codeword of dimension 24 rather than 31, so 4 wrong ones among 32 are easily found, and the codeword
says what each server should answer to that query. The 40 queries lie on a polynomial of dimension 8, so 8 such rounds
say what each server should have answered in the probe. Nothing is concluded unless 28 answers of each round agree, of
which 24 must be honest. So the verdict is right with any number down, and there always is one with up to 8 down.

A convicted server gets no readers' queries, so it gets no ordinary probes either: it would know them, and could warn the other liars. After 30 s it must answer one query
rightly to return. It knows that this is a test, so each new conviction doubles the time, up to about an hour.

## How soon

These are simulated times until every relay has left the liar out, with production code, 40 servers and 24 documents.
They come from running the stories in `testing/simulation/src/liars.rs` with these rules, on seeds from 0 up.

| Liar | Readers | `14a82b3`: median, worst | `d5f80ab`: median, worst |
| --- | --- | --- | --- |
| One query in 10, by lot | 10 a second, 1 relay | 1.0 s, 5.3 s | 1.0 s, 10.6 s |
| The same | 10 a second, 6 relays | 8.9 s; **one run of 100 took over 30 s** | 5.7 s, 22.7 s, in 300 runs |
| One in 7 of those that come alone and just after a pin | 1.4 a second | 4.4 s, 24.5 s | 2.2 s, 11.6 s |
| One in 3 of those in a burst of exactly 4 | 10 a second | 1.4 s, 14.0 s | 1.2 s, 15.4 s |

Each figure is from 100 runs unless it says otherwise. The miss was a relay with too few readers to use its twins' half
of the budget. Lone probes now take what twins leave.

Six of the first eight stories failed on `88e7430`. Liars that chose fresh heads, queries just after a pin, queries that
came alone, or crowds were never named. One that chose every eighth query was missed by one relay of six. Four liars had
three honest servers left out. The other two stories, of a time window and of distant readers, passed there as well.

Our first version of the stories proved little. The liar waited 4 ms to see what else came, which made it the slowest
server, and the relay all but stopped asking it. The honest servers are now slowed down instead.

## What a liar can still do

The 30 s is a matter of chance, and "by any rule" is more than we can prove. These rules still work.

- **Knowing a reader's moment from elsewhere.** It may watch the relay's links or its metrics, or know that a program
  reads on the stroke of each minute. If it then spares every query that has a twin, only luck catches it.
- **Lying where there are few probes.** A relay with few readers has a small share, down to a quarter of an equal one.
  A liar that keeps to a tenth of that relay's queries lasts minutes, and one that keeps to readers without a relay is
  never seen by a relay. A server that is seldom asked is probed as seldom. After 30 s without readers a relay probes a
  tenth as often.
- **Lying to rare visits.** A tenth of the bursts of 16 is a tenth of the queries, but one chance in 30 s.
- **Stopping.** A liar sees the examination, and can be honest until the other relays' hints have run out. It then costs
  each relay's readers a second or a few of failures in turn. A relay forgets its convictions when it restarts.

## The reader's own correction

A reader without a relay now always waits for the spare answers, and always takes the same steps. It reduces each answer
to 8 random combinations of its bytes, finds the wrong ones with a form of Berlekamp and Massey's algorithm that has no
branches, and gives them weight zero. Trying every set of 3 would also be constant work, but it explodes for other
settings. The narrowest sums are decoded first, so with 40 servers each of the two widths has 6 answers to spare.

It succeeds exactly if the errors are within half the spare answers of being more interference, which has nothing to do
with the seat. For that there is no second try, so a reader now also fails when liars beyond that number happen to be
among the spare answers alone.

A test counts instructions under valgrind, outside the C library, for 6 seats and 5 kinds of damage. They must all be
equal. With the old search in its place, the counts ran from 290,824 to 340,915. It also found a branch that we had not
written: for a 64-bit division the compiler takes a short cut when the dividend is small, which was so for the slots of
the first stripe.

Later the same test failed in a build without incremental compilation, with 26 different counts, about 100 apart in 4.9 million. The field's
scalar product masked by one bit at a time, and there the compiler had turned the masks back into branches, inside the
inversion of a matrix that depends on the seat. We had believed that code without an `if` has no branch. The product is now
one integer multiplication of operands whose bits are spread apart, which leaves the compiler no mask to recognise.
`scripts/test` now also counts in a release build, which it had never done.
