# Fewer time limits, and a smaller client

## The problem

Each fault that a test found had added a rule, and most rules had a time constant of their own. A reading of the code counted 155 at `8ac5056`.
`scripts/limits check` now counts every constant outside tests that has a `Duration` in its type. That gives the same 155 there, and 173 at `d7075b0`.
Many were one thing under several names: six pauses before a retry, and four limits for a stranger. Two copies had drifted apart: a writer
waited 60 s for a librarian in Rust and 120 s in TypeScript.

## What was done

`f4e89be` left 108, and the check allows 110. A constant went in one of three ways.

- **It meant the same as another.** `timing.rs` has three lengths of a call (`QUICK_CALL`, `USUAL_CALL`, `LARGE_CALL`) and five pauses, which all roles use.
- **It followed from another.** etcd gives up one pause before the librarian does. Nobody keeps sums, or drains, for longer than a reader waits.
- **It was no time at all.** `NO_LIMIT` became `None`.

We did not write literals in their place, and did not count the constants out of sight by making them integers. The count has two blind spots:
the TypeScript has some limits of its own, and a few literals that were never named are still in the Rust. No rule was deleted. There are fewer
numbers to learn, and as many mechanisms.

Merging moved some values. No variant was timed against another: the evidence is that the simulation's stories and the other tests passed unchanged.

| What | Before | After |
| --- | --- | --- |
| A Rust writer waits for a librarian that is alive but does not finish. Only 120 s covers a slow upload and then a slow commit | 60 s | 120 s |
| A connection may take to open | 1.5 s | 1.4 s |
| A relay's word of an outage is confirmed by another's status after | 1.2 s | 1.4 s |
| A relay may send an attempt back to its start, or spend on short pages, for | 1 s | 1.5 s |
| A long retrieval stands still | 1.3 s | 1.5 s |
| Sums are kept, a node drains, an examination waits, slots keep an attempt from being late | 4 s | 4.4 s |
| A writer looks for an able librarian | 4.5 s | 4.4 s |
| A relay fetches manifests for | 2.5 s | 2.9 s |
| A probe follows its pin by at most | 2 s | 4 s |
| The pause after an examination that showed nothing, and between looks at a certificate | 2 s | 1 s |
| A pass may take to arrive, and `tenant publish` waits for one call | 10 s | 5 s |
| A librarian looks at the register as it starts | 0.5 s | 1 s |
| Another server is asked too: for a piece; for a few manifests; for the roster | 250; 30; 200 ms | 200; 25; 100 ms |
| Before a piece is fetched again: after a reset; after a failed repair | 10; 200 ms | 50; 100 ms |
| A listener with no room for strangers looks again after | 10 ms | 25 ms |

The pauses that hide a reader's work on a secret were left alone, since each is fitted to one computation.

## The client

`Client` had 49 public methods, and `Device` 6 more. Since `67710dc` it has 21, and `Device` is gone. An admin's and an indexer's calls are behind `admin()`,
the separate steps that the command takes behind `steps()`, and what only simulations may use is in `Testing`. Each error now carries a typed cause.
A node's own words are still text, because they are text on the wire.

We expected that to shorten the client. It did not: the typed errors and the three groups cost more lines than the merged roster checks and the forwarding
methods saved. Without tests, `crates/client` had 6,177 lines at `d7075b0` and 6,303 at `0a00f56`, which also has several fixes.

## A slow device could never read a long document

The TypeScript reader seals a long retrieval's 16 sets one after another, under one pin. Servers keep a snapshot for 8 s after the next, so a device that needs
half a second a slot was told `Expired` near the end, every time, while the library was being written. An audit made within the project met this on a busy machine.

Sealing all 16 first, always, would give up the overlap with the network on every device. It would also lose the measurement by which the pause around aiming is
fitted to the device. So the reader does that only after a try that was slow and then expired. That depends on no name, and the second try's pauses are those of
a set that was sent ahead.
