# Retries without a deadline

## The problem

A reader gave up after 4.4 s, so that an outage would be refused within 5. The third promise asks only that a read be "refused rather than stalled" with more than 6 servers down, and that it *complete* with fewer.
Our deadline broke the second half to keep a figure of our own. Each slow line, starved node or distant relay then got a rule that put the deadline off: `grace`, `excused`, `earned_since`, `progressed`, `dissenter`, `has_seen_outage`.
A review made within the project sorted 35 of 264 bugs under this cause. Six had a test in the simulation that was expected to fail: 48, 51, 243, 450, 494 and 730. The rules lived beside locks and clocks, so only stories could test them.

## The design

[`retries.rs`](../../crates/client/src/network/retries.rs) is given the time, the bytes that have come and each attempt's events, and says what to do next. [The protocol](../../docs/protocol.md#retries) states its rules.

| Question | Chosen | Not chosen |
| --- | --- | --- |
| What is progress? | Bytes that are due make an attempt younger, a second for 48 KiB. "Due" is what the whole device awaits, since its reads share one line | Silence alone: a byte every 700 ms is never silent. A time excused for each half second that was "full", as before: bytes come in bursts on a long line |
| When does a read end? | After 20 s, which bytes put off by a second for 16 KiB, up to those due | A fixed cap from the bytes due: a long read would wait 340 s on a relay that sends nothing |
| Two relays hold the queries | They are witnesses of overload for 5 s, by when an honest one has answered or refused. Then the next is tried | Witnesses for ever, as before: two hostile relays then hid a sound third |
| A relay reports an outage | It stands for 2.5 s, unless some route shows 34 servers' signatures on our nonce | Comparing relays' words. "A lies and B is slow" and "A is honest and B drips" are the same events, so no rule on words keeps both promises |
| The roll call's message | A `Pin` that knows no key, as the TypeScript reader had it. No new request, and nothing in it but a nonce | A request that returns attestations from a cell of every slice. It would close the gap below |
| Nodes' own limits | They stay: 4.4 s is now only how long a node works on one query | Raising them, which would lengthen every queue under overload |

## What it gained

All on the simulated clock, with the stories' own seeds.

| Story | Before | After | By which rule |
| --- | --- | --- | --- |
| Three reads at once at 600 kbit/s (48) | Refused | Complete | Bytes due are the device's |
| A write's proof meets an outage (491) | In doubt after 5.46 s | Within 5 s | A proof that lacks servers is no silence |
| Eight at once, or 16 slots, at 1 Mbit/s | Not tried | Complete, with no query sent twice | The same |
| Every node takes 2 s over every call (243) | Refused | Completes | No deadline |
| A hostile server holds up a newcomer (494), or an old replica a command (730) | Refused | Complete | No deadline |
| All servers get no processor for 3 s (51) | "An outage" | Completes | The roll call, and one more attempt |
| A long read without a relay floods a slow line (450) | The next read is refused | Completes | One slot at first, and one more for each that comes quickly |
| The sound relay is asked last and is 1.2 s away (44) | Refused, in the page | Completes | The roll call |
| The only relay sends filler in an outage (222) | No stated bound | Refused after 11.7 s | The cap |

Overload is as it was, since its rules are the same.

| Overload | Before | After |
| --- | --- | --- |
| Three times the capacity: answered a second, with 0, 1 and 4 relays | 42.2, 50.8, 49.8 | 42.2, 50.8, 49.2 |
| The capacity that probes left in those runs | 41.5, 50.8, 50.1 | 41.5, 50.8, 49.5 |
| A burst through four relays: the longest wait over six seeds | 3.96 s | 3.91 s |
| Three times the capacity without a relay, where refusing costs (700, open) | 28% of the capacity | 50% |

**The cost.** Nodes that show signs of life and never answer now hold a read for 20 s, where it was 4.4. A relay that sends filler holds a read of 16 slots for 107 s before another is tried, where it was 10.
A read that lasts 2 s asks three relays for their status. When most servers are silent the refusal takes up to 4.6 s, where it took 2. Without a relay a long read takes five rounds, where it took two.
The code is no shorter: the driver lost its rules, but the roll call and the table are new.

## A librarian as the last relay

A page cannot call servers, so with every relay out it read nothing ([bug 55](../bugs/bug-55-page-needs-a-relay.md)). A front on each server would be a second transport on 40 machines. But librarians have fronts already.
[`last_resort.rs`](../../crates/node/src/last_resort.rs) gives each request to the librarian or to a `Relay` in the same process, so neither role knows of the other. Servers now take queries from a librarian's key, which could already read every piece.
In the state machine the librarians stand where the servers do for other readers. So two witnesses of overload keep readers from them.

## What an attack on the design found

A review made within the project attacked it on paper.

- **The two promises conflict without evidence.** Agreed, and the roll call is the answer. It proposed calling the roll after any 1.5 s without an answer. We ask only for the status then, because under overload most reads are that old and 40 signatures each would add to it.
  It also wanted every relay asked. Three are, since each other one is a new connection. So the 5 s hold only if one of a reader's three is honest.
- **A dripper is never silent.** Agreed: only bytes that are due count, at a floor rate. Each attempt has its own fresh starts, and a hedge cancels nothing.
- **The cap refuses sound reads that share a line.** The bytes due are the device's, so no queue of reads is needed. Uploads are not counted, since a browser cannot see them. A slow upload makes one hedge, and no refusal.
  Making queries counts against no relay. `time_left_ms` is read before aiming, in steps of 200 ms. **Open:** servers keep a replaced snapshot for 8 s, so 16 slots at 1 Mbit/s start afresh whenever a write lands in their first half. That needs a lease on the snapshot.
- **A quick relay with rubbish wins every race.** The first relay is taken in turn whatever its speed, as before, and no event comes from the secret half. Such a relay costs its turn an error, and the turns of relays whose pins are late.
- **A librarian that relays starves its commits.** It runs the whole relay, with its probes, behind a queue of 8 places, and only from a first request until five idle minutes. We did not measure its commits under such load.
  The review wanted no reader to go there for "full" alone. One may, if it has only one relay and the servers sign that they are idle, since that relay could otherwise shut it out.

## Wrong guesses

- **That bytes can always make an attempt younger.** A hedge's own pin then revived the stalled attempt, the hedge stood back for it, and so on until the cap. An attempt that is late now stays late.
- **That a report before any pin could end the read at 4 s.** The second of two mistaken relays reported at 4.4 s, and left the sound one no time at all. Only the servers' own word, which no relay can time, is held to that.
- **That a relay which is cut off has nothing to report.** When most servers are down every honest relay takes itself to be cut off. A seed then tried three relays and the servers in turn, and was refused after 5.04 s.
- **That a relay which had served since the attempt began was working off a queue.** It had served that very attempt, whose pin then failed, and so kept the reader from the servers for 3 s.
- **That 34 offers refute any status.** After a power cut one slice came back before the other. Its offers refuted the relay's true word, and a seed was refused after 5.7 s. With several slices the relay's status must now agree.
- **That any bytes may put off the cap.** Servers that wait for a librarian after a blackout refuse each call for a pin, and those refusals held a read for two minutes. Bytes now count only after a pin, and 2 s without one have the roll called.
- **That a third relay may be tried when two are full and the servers are idle.** It would find a sound relay behind two that feign overload, but adds half again to the load when the relays are the bottleneck, and an older test forbids it.
  Such a read is refused as overload. The next begins with another relay, and after 10 s of that the two are passed over.

## What is left

An offer speaks for a share, not for a cell, and does not say that its server is ready. So a hostile relay can hide an outage of one slice, or servers that are loading, until the cap.
Bugs [464](../bugs/bug-464-a-distant-server-left-liars-uncorrected.md) and [715](../bugs/bug-715-keys-changed-faster-than-a-long-line.md) did not come from the deadline.
The first needs a longer wait at every direct read, since a distant server looks like a paused one. In the second every try fails, however many there are, until keys outlive a restart.
Of [244](../bugs/bug-244-a-starved-device-waits-without-limit.md), a device's own work no longer counts against a relay or the read. But one that needs half a second for a set outlasts its snapshot while writes land, as a slow line does.
Sealing all the sets before the pin would end that, and was not built.
