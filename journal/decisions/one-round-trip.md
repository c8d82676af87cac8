# One round trip: following, settling and prepared queries

This entry is about the design. [The caseworker's line](../measurements/caseworkers-line.md) has the benchmark, and what each change gained and cost.

## The problem, and how we knew

We had measured readers beside a relay, on warm connections, sharing a catalog that was always current. They waited 206 ms at the
slowest 1% with 6 servers down. A caseworker at home, reading once in 100 s, waited 1,009 ms (8ac5056, 400,000 documents, 40 eight-core
servers, one run). Hardly any of the difference was work. It was four exchanges, one after another: a pin, the commits since the last
read, 65 KB of queries up, and 269 KB down, each through TCP's slow start.

None of the first three depends on the document. So all three can be done before the person chooses one, or beside the fourth.

| Was on the path | Now | Where |
| --- | --- | --- |
| Catching up | An open reader follows the library | `client/src/network/upkeep.rs`, `relay/src/news.rs` |
| The pin | It leaves with the query, and only decides whether the reply may be used | `VerifiedPin::admits`, `librarian/src/settling.rs` |
| 65 KB of queries, and 40 key agreements | They wait at the relay. An aim of 4 KB follows the click. | `scheme/src/query.rs`, `relay/src/parked.rs` |
| Slow start | The relay's sockets use BBR, and a new connection is sent padding once | `net/src/transport`, `Prepare::warm_up` |

## Settling: told by the librarian, not timed by the servers

A reader that does not wait for its pin may be a few commits behind. Promise 4 allows that only for writes which are not yet
acknowledged. So acknowledgments must wait until readers have had time to hear, and a pin must show which writes may have been acknowledged.

The first design had each server call a snapshot settled once it had held it for a second by its own clock, and the librarian
acknowledge a little after a second by its own. That costs no message. But the promise then rests on clocks. It survives six servers
whose clocks stop, and not one librarian whose clock jumps ahead, as a virtual machine's can when it is moved. It would also
acknowledge a write a second after an outage had begun. We did not build it.

We have the librarian tell the servers: a second `Publish`, to 34 of every cell, before it replies. Servers keep one number and no
clock. The pause can be anything, and only the readers' waits depend on it. The price is one more round trip to the servers for a
write, and up to one more small call to each server for each commit. The simulation draws pauses of 0, 1, 300 and 1,000 ms, where 1 ms
stands for the worst that a clock can do. It also has servers that attest to 0 or to 2⁶⁴ − 1, and relays that serve stale news. Two planted
bugs, a librarian that does not settle and a reader that does not check, must both be caught.

Three things turned up while we wrote the argument down.

- **A cell that is added later knows nothing of what settled before.** Its servers could hold a later commit and still attest to an old
  settled number. So a pin from that cell admits only heads that were committed under a roster that has it.
- **The setting can change.** Had servers read it from their roster, a librarian still at 0 would have acknowledged without settling,
  while readers already at 1,000 relied on it. So `Publish` itself says whether it settles, and a reader's check never looks at the setting.
- **Small codes cannot do it.** The pin must hold more honest servers of the write's quorum than can lie: 21 > 6 + 2 × 4. A roster
  without that is refused unless the pause is 0.

**What is lost** is linearizability. Two readers may differ over a write that is not yet acknowledged. At 0 the history checker asks for
linearizability as before. Otherwise it lets a read take effect as early as the start of a write that was still pending when it began.

**A folder** would have gone at 48 to 384 files a second, since each write held its place and its memory for a second longer. Its writes
are now *provisional*, and one `Settle` acknowledges them all.

## Following: polling, not a stream

The design spoke of a stream. We chose a call twice a second that is answered at once.

- With ten writes a second there is always news, so a held call would save nothing at the peak. In an idle library it would save two small calls a second.
- A held call lets the relay choose the moment at which a device reacts, which is what [three reviews](../measurements/hostile-review.md) used to time decoding.
- It passes a stock proxy that buffers whole replies, and there is no stream to drop, resume or bound.
- Our transport sends ten signs of life a second for every call that is held.

The news is at most 100 ms old at the relay and 500 ms older at the reader. That leaves 400 ms of the second for the lines.

## Prepared queries

The algebra is in [the protocol](../../docs/protocol.md#a-query). The exact test of privacy now covers the aim: it reads the map from
randomness to everything sent off the production code, and checks every one of the 91,390 coalitions.

- **Servers see one form of query.** One that was not sent ahead is a prepared query and an aim too, and so is a probe. That costs 4 KB more
  for each server. Sending each server only the 1.6 KB that it adds would have meant 40 more products on the device, to bind the masks.
- **The side must be exact.** With a margin, a set would survive the library's growth, but its length would tell a server how old it is, and
  so that it is no probe. The side changes once in about 6,000 new documents at 400,000, and the reader then prepares anew.
- **HPKE is now a library's** (rustls over aws-lc), with a key for each share as RFC 9180 has it. Our own key schedule and the shared
  ephemeral key are gone. They had saved a quarter of the sealing, which an open reader no longer waits for.
- **A lost set is sent again with the same aim.** The relay has seen both, so that shows it nothing.

**A new exposure.** An aim now leaves before the pin can tell of a roster that replaces stolen keys. A relay that hides the roster, and
has five of those keys, can read a device's retrievals for up to 5 minutes after its last pin. With 30 s, 60,000 devices would have made
2,000 pins a second beside the 600 of their retrievals. With 5 minutes they make about 60 (both calculated). The age is taken from the wall
clock too, because the monotonic one stops while a laptop sleeps.

**Probes had to follow.** A lone probe used to leave some time after its own pin had ended, as readers' queries did. A liar could now
have spared every query that did not come together with a pin. So a probe replays either kind, in the proportion that the relay sees.

## The choice of relays

`Plan::next` had joined about ten predicates, was polled every 10 or 50 ms, and had no test of its own. It is now two pure functions
with a table each: one turns an attempt into one of five standings, and the other turns the standings into the next step and the time to wait.
The stories in `refusals.rs` passed unchanged, and now run with an open reader as well. `second_try` gave way to the time that is left.

- A query that left beside its pin is not hedged when the pin is late, since that would double the scans just when pins are slow. A relay
  that stops costs its readers 800 ms for about a second, and after that their news is stale and they pin first.
- The servers' word that they are busy now lasts 10 s. It had lasted for one operation, so a reader whose pin was late under overload had
  no such word, and went to the servers.
- We could not remove the check of a relay's word on an outage. A second attempt needs 1.4 s to find one, and the promise is 2 s in all.
  The relays' reputations stay too.

## The page

The page takes the same steps (`web/reader/src/network/following.ts`). Four things differ, because it draws on the processors that it sends with.

- **Nothing follows from news before the next tick.** The Rust reader fetches at once what the news lacks. In a page that would have let a relay
  [time a reaction](timing-a-page.md) twice a second. So the page stops following until its next refresh, which a relay can bring on once in 4 minutes.
- **It asks for no news in the quiet second after a document.** A second click within about two seconds therefore pins first.
- **The pads of a waiting set are in one worker's memory.** Tabs share nothing, so no lock is needed to aim a set once. Each tab follows by itself.
- **Where writes do not settle, it does not follow.** It could still send its queries ahead, but that is little to gain for two calls a second.

The page was to come within 40 ms of the Rust reader. **It misses that by 6 or 7 ms.** These are the medians of three alternating runs, from the key
that chooses a document of 256 KB to its verified bytes. Each run had 15 openings in Chromium, through the host that `up` starts, while three writers uploaded
(measured; 2,000 documents, one quiet 32-core AMD EPYC; `PARTS=openings ROUNDS=15 testing/browser/run bench`; [the data](../../bench/results/page-openings.csv)).

| | The page, behind 100/20 Mbit/s and 30 ms | The page, with no line | The Rust reader, with no line |
| --- | --- | --- | --- |
| Before the page followed (`1503cdd`) | 272, 240, 244 ms | 166, 110, 127 | 33, 29, 30 |
| Now (`6d66ec2`) | 131, 112, 127 | 72, 67, 70 | 25, 21, 24 |

An earlier sitting showed a gap of 32 to 43 ms, and we nearly called the target met. But the Rust reader that it used was not following the library, by a fault of the local API.
At least 18 ms of the gap are the pauses that hide how long JavaScript took to aim and to decode (`fixed-delay.ts`). We have not divided up the rest.

## A command after an hour away

A `get` on the command line was to take at most 4 round trips. TCP and TLS take two, since the hello and the first calls leave with the
end of the handshake, and the query takes one. So the pin and all the catching up must share the other. We had believed that `GetNews` beside the pin did that.
But at ten commits a second, nodes keep manifests for only about 20 minutes. A test in the simulation (`one_shot.rs`) counts the calls that wait for one another:

| The device | Bytes at 400,000 documents (calculated) | Their time at 100 Mbit/s | Round trips before | Now |
| --- | --- | --- | --- | --- |
| Is current | none | | 4 | 4 |
| Is 300 commits behind | 0.1 MB | 8 ms | 4 | 4 |
| Needs more than a page of manifests | 1 to 3.3 MB | 80 to 260 ms | 5 to 7 (calculated) | 4 |
| Is an hour behind at the peak, or new | 3.8 MB of index, and up to 0.9 of manifests | 300 to 380 ms | 6 | 4 |

**The gain is small:** 60 ms on a caseworker's line, beside 300 or more for the bytes, and slow start comes on top of both. We have not timed it here.
The manifests are the shorter way as far back as nodes keep them, because that is how far they were chosen to be kept. An hour's would be about 10 MB.

- **A shorter handshake** saves one round trip of the two that were needed. TLS's early data can be replayed, and its tickets link a device's connections.
- **One reply with everything** would pass the limit of 4 MiB, and a relay must set a reply's memory aside before it knows the length.
- **Parts by position,** asked for side by side, were chosen: `GetCatchUp`. They fill a store that the old catching up looks into by hash, so no check has changed.
  It replaces `GetNews` in a process's first retrieval. It could not replace the requests by hash, which are what lets a download turn to another relay.

Replies share a connection, so the parts would have overtaken the pin. The reader would have found its pin late, and downloaded everything again from a second relay. The
relay now holds the parts until the pin is answered. That gives up the pin's 40 ms, in which they could have been on their way.

**The price.** A first retrieval costs up to 0.35 more of its credential's rate. A relay that drips its parts costs a reader up to 4 s, where there are others. A line below about 10 Mbit/s
cannot finish in that time either, and fetches the parts that it still lacks a second time. The parts are not stored until the short cut ends, and show no progress.
An index above 660,000 documents takes a fifth round trip, and a library whose `settling_ms` is 0 is as it was.
