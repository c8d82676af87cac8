# Trickles and overload, at the reader

## The problem

With one relay of three held to 5 Mbit/s, the p99 was 5.4 s. With that relay paused it was 0.84. Any reply that kept coming passed for a slow line of the reader's own, on which a hedge would do harm.

## A call's own progress does not settle it

One reply at 600 kbit/s is the same events whether the thin line is the relay's or the reader's. And eight reads that share a line each get an eighth of it. So [`trickle.rs`](../../crates/client/src/network/trickle.rs)
takes its least rate from evidence: what another relay has lately brought over the same line.

| Option, on paper but for the last | Why |
| --- | --- |
| A fixed least rate for each call | It must be below the slowest line's 16 KiB a second, which a trickle exceeds |
| The best rate at which a reply has arrived | Bytes that lay in a buffer while the device was busy would pass for a quick line |
| A second relay's pin as a probe | A few KB show little beyond the round trip |
| **A third of the pace of another relay's last whole retrieval** | Chosen. That is a true lower bound on the line, as it was then. If the line has slowed since, it costs a needless query for each other relay, once |

The call's progress says whether its reply has *begun*. Until then the wait is a queue, and a hedge would only lengthen it.

On the simulated clock, in [`trickles.rs`](../../testing/simulation/src/trickles.rs), the longest wait is 0.98 s with one relay at 5 Mbit/s and 15 reads a second, and 0.88 s at 1 Mbit/s with a read every 2 s.

**A wrong guess** was that only the first attempt need be judged. With two of three at 200 kbit/s the hedge went to the other one, whose last time was still good, and a read took 31 s. It now takes 1.8 s, and 2.1 with both at 1 Mbit/s under load.

## Overload

Each read used to find its own two witnesses, so a late one was hedged although the device had just been turned away twice. The device now remembers a relay's refusal for 3 s.
A refusal still gets one try at a second relay, since each relay's queue decides alone. [Bug 1801](../bugs/bug-1801-overload-was-called-an-outage-again.md) has the reason that a refusal gives.

## What could not be deleted

Small frames made the second link to a relay needless, and the roll call replaced three ways to count servers. The other rules stay, though 1,200 lines were expected to go.
Priorities order one connection, but a reader's line is shared by up to 43, and its queue lies in a router. Progress moves by 16 KiB, which for one of 34 servers on 1 Mbit/s is every 4.5 s.
So only the device's count of bytes and its line clock tell a starved connection from a dead one. They could go if a reader asked for no more than its line carries, and that needs a lease on the snapshot. This is by reading: no deletion of them was tried.

## What is left

A device's first read has no measure, and nor has a download of the catalog. A hosted page gets each reply whole, so there a trickling relay is late after 1.5 s.
