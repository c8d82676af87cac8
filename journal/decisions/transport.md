# The transport: our own frames, or HTTP/2

> The first measurement is of an early design, whose replies were twice as large. [The last section](#weighed-again-now-that-there-are-two) says why both transports stay.

## The problem

One retrieval is 34 to 40 calls from a relay, each with an 87 KB reply, and a share of a round of 25 to 40 tiny ones for its
pin. At 600 retrievals a second that is over 20,000 calls. The calls need many at once on one connection,
cancellation that reaches the scan, both ends known by their keys, and a way to tell a slow server from a dead one
within a few hundred milliseconds. HTTP/2 has the first two, and a well-kept implementation in hyper.

The frames (a 13-byte header over TLS 1.3, `crates/net/src/transport`) were written first, on the guess that HTTP/2 would cost
more. This entry checks that guess.

## The measurement

Both carriers use the same TLS settings, socket buffers and access control. HTTP/2 has windows and a frame size too large to get
in its way. Both ends run on one thread over loopback, and the figure is that thread's CPU for each call, the kernel's
share included: the median of 9 alternating rounds, with the least and the most. One run, on a 32-thread Xeon
(16 cores) that was heavily loaded with other work, so the ratios deserve more trust than the times.

| Reply | At once | Frames, µs | HTTP/2 (hyper 1.13), µs |
| --- | --- | --- | --- |
| 200 B | 1 | 10.9 (10.6 to 11.4) | 22.9 (22.5 to 27.9) |
| 200 B | 32 | 2.0 (2.0 to 2.1) | 9.0 (8.8 to 9.4) |
| 87,424 B | 1 | 46.2 (45.9 to 48.3) | 56.2 (55.5 to 63.6) |
| 87,424 B | 32 | 97.6 (96.4 to 133.1) | 107.1 (104.4 to 149.1) |

The benchmark was removed afterwards. At commit `64a5c3c` it runs with
`cargo run --release -p lanternfold-transport --example carriers`.

## What it shows

HTTP/2 costs 7 to 12 µs more for each call, whatever the size. That is 2 to 4.5 times as much for a tiny call, but only
10 to 22% more for an answer. Over one retrieval's 34 answers it comes to about 0.35 ms (extrapolated), which is little
beside the scans. **The guess was right in direction and too strong: speed alone would not justify frames of our own.**

Large replies cost twice as much with 32 at once as alone, under both carriers. The likely cause is that 2.8 MB in
flight falls out of the cache, but that was not looked into.

## The choice

The frames stay, for reasons that were argued and not measured:

- A node that owes a reply sends an empty frame, a *beat*, every 100 ms, and a caller counts any byte as a sign of life, even in the middle
  of a large reply. Hedging and quick refusals rest on that. With HTTP/2 it would have to be built beside hyper's pings.
- A caller must know whether a write was certainly not sent or may have been. The frames give that exactly.
- Memory is set aside from a frame's header, against the caller's key (see [access control](access-control.md)). All that a stranger can
  reach is TLS and one 13-byte header.

The price is real: a web page cannot speak this protocol, so the reading room runs as a program on the reader's own
machine; no proxy or load balancer understands it; and its bugs are ours. Reading it closely found two: a call number
used twice left the first call's task beyond cancelling, and a call could begin without starting the beats.
If browsers are to be readers, an HTTP front for relays alone would cost about 10 µs a call.

## Weighed again, now that there are two

Web pages brought that [front](front-and-sign-in.md), so the product now carries HTTP/2 anyway. It cannot go, since a browser speaks nothing else. The question is whether our frames
should. We did not build nodes on HTTP/2 for this. We set side by side what both have cost in use, on the same relay and with the same calls behind them:

| | Our frames | HTTP/2, in the front | Source |
| --- | --- | --- | --- |
| A relay's memory for each open device | 19 KB | 64 KB | [3,750 devices](../measurements/many-connections.md), two runs each on a busy machine |
| Its processor time for a small call | 29 to 41 µs | 60 to 74 µs | The same |
| Until all devices are back after a restart | 1 to 3 s | 4 to 19 s | The same |
| What a peer can make a reader answer at once | No frame asks for a reply from the caller | A ping, which the protocol obliges it to answer | [A relay told PDFs from texts](timing-a-page.md) that way, 60 times of 60 |
| What a stranger reaches before it is known | TLS, and a header of 13 bytes | Streams, windows and compressed headers | [One took 2.4 GB](bounded-shares.md) of a front before we bounded those |

**The frames stay, and the last two rows are the reason.** A reader's connections go to parties that want to time it. With HTTP/2 it must answer their pings, which is why
a page may talk only to its own host. A reader in Rust talks to relays and servers themselves, and has no such host. (They can still time how it closes a connection,
so it [needs its other defences](a-busy-pause.md) too.) And the 40 servers, which have no front, show strangers very little.
The first three rows are welcome, but would not be enough: at the peak they come to about 4 cores and 2.7 GB over all 16 relays (extrapolated).

Little code would go in any case. Of the transport's 1,200 lines, TLS with raw keys, the sockets' settings, the bound on strangers and the check of versions, about 500, would all stay.
The other 700 frame, dial and listen. HTTP/2 would take over their framing and cancelling, but the beats, the knowledge that a write was not sent, and the accounts would have to be built again beside it.
Above the wire there is one of each thing already: both carry the same messages to the same `AccessControl`.
