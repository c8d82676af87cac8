# The transport: our own frames, or HTTP/2

> **Superseded in part.** The frames still carry all calls but those of web pages, for which relays and librarians now have
> [an HTTPS front](front-and-sign-in.md). A reply is now one or more sums of 44 KB, and [its cost was cut](messages.md).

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
