# Bug 222: a relay that poses as a slow line puts off the refusal in an outage

**Open for a reader with no honest relay.** Since [Retries without a deadline](../decisions/retries-without-a-deadline.md) the refusal comes within 5 s with one, and by a cap without. That was taken to close it, and the expected failure got a limit of 12 s.
`known_bug_222_…` asks for 5 s again, and sees 9.9. [Bug 1446](bug-1446-a-full-line-puts-off-a-refusal.md) says why it stays. What follows is from before that design.

**Partly fixed,** in both readers. It is open where a reader hears no relay but the hostile one, and for a long read whose slots are dripped whole.

With too many servers down a read must be refused within 5 s. Since the fix of [bug 48](bug-48-second-tries-starved-a-slow-line.md), a relay that sent filler at 48 KiB a second made a plain read wait up to about 11 s, and a long one 19.
The reader cannot tell filler from a fold until the last byte.

**The fix.** Once a fold has been awaited for 1.5 s on a full line, or a read that old is still under way although a relay has reported an outage, the reader asks up to three relays for their status each second. One that finds too few servers is not believed, or it could spoil every read on a slow line.
The Rust reader asks the servers. A page cannot, so it calls the roll: a pin that knows no key has every share sign an offer for a fresh nonce, which no relay can fake.
If 34 are not heard within 2 s, the read is refused at its usual deadline. No name decides any of it.

**Tests.** `a_relay_that_poses_as_a_slow_line_does_not_put_off_the_refusal_in_an_outage` is the first case, which failed, with more relays, a long read, and filler that begins late. `lateness.test.ts` has the like, seen to fail without the fix.
Both have a relay that falsely reports an outage on a slow line, and `roll-call.test.ts` calls the roll of real servers.

**What failed.** At first every long read that took over 1.5 s asked too. On a busy machine "a retrieval of 4 sends the same for any name" then saw a request that came by the clock, and failed.

**Cost.** Those requests. After a report of an outage, true or not, the Rust reader connects to every server, and a page makes up to four more pins by each relay that it asks.
So a false report can still spoil a read on a line so clogged that a small reply takes over 2 s. That was not measured.

**What is open.** With no other relay, nobody reports the outage, as `known_bug_222_…` in `lateness.rs` shows. Checking without a report would put that 2 s limit on every read on a slow line, with nobody at fault.
A relay that drips well-formed slots of rubbish is looked into only once its long read is late, at about 6 s, so the refusal takes about 8. That way is older than the fix of bug 48, and `lateness.test.ts` has a test for it.
Since the fix of [bug 715](bug-715-keys-changed-faster-than-a-long-line.md), a relay can also hold the TypeScript reader by saying again and again that the keys have changed. A tester, in a review made within the project, apart from the code,
measured refusals after 5.6 to 6.0 s on real processes. That way has no test of its own, and we have not traced what takes it past the usual deadline.
We keep the fix of bug 48: without it every such read failed, and this one is only refused late.
