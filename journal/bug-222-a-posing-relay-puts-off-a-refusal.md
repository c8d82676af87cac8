# Bug 222: a relay that poses as a slow line puts off the refusal in an outage

**Open.** It came with the fix of [bug 48](bug-48-second-tries-starved-a-slow-line.md), which we keep: without it every read on a slow line failed, with nothing wrong.

With too many servers down a read must be refused within 5 s. A hostile relay that sends filler at 48 KiB a second makes a plain read wait up to about 11 s, and a long one 19. The read is still refused, and never wrong.
Honest relays refuse as promptly as before.

The reader cannot tell filler from a fold until the last byte. It could ask the other relays for their status meanwhile, but then one that falsely says that servers are out could spoil every read on a slow line. We did not attempt it.

`known_bug_222_…` in `lateness.rs` shows it.
