# Bug 48: on a slow line a reader's own second tries made its reads fail

**Closed** by [Retries without a deadline](../decisions/retries-without-a-deadline.md): the bytes due are those of all the reads on the device. What follows is from before that.

**Partly fixed.** In both readers one plain read at a time completes on lines of 400 kbit/s and more. Several at once are open.

Lateness went by the clock alone. A fold that was still arriving after 1.5 s was asked for again by another way, and a blob after 0.5 s, and the copies shared the line.

- **Folds.** The reader looks at its count of received bytes twice a second. While they come at 48 KiB a second or more, that time counts against no relay, and all but a second of it puts off the deadline.
  This ends when a quarter more has come than the folds can have, and after 15 s, of which only 10 count against no relay.
- **Blobs.** A call is not late while 16 KiB a second come in, and a quarter of the best rate that this download has seen.

Only the number of bytes is used, and no name decides that. `lateness.rs` and `lateness.test.ts` have a slow line on a simulated clock. The tests of the fold and of the download failed without the fix.
Both first cases pass on real processes. The download at 2 Mbit/s took 32 s and 7.8 MB, where one copy is 3.9, so some blobs still come twice.

**The cost.** A relay can pose as a slow line. It then holds a plain read for up to 7 s and a long one for 10 s more than it could, after which another is tried, and a blob for as long as a call may last.
A read on a slow line can be refused later than 5 s. Several reads at once on one such line still get the time of one, and so can all be refused: `known_bug_48_…` shows it.

**Tried again.** A review made within the project, apart from the code, ran relays that pose as a slow line, and broke the fix in four ways. Bugs [220](bug-220-a-posing-relay-used-up-a-long-retrieval.md), [221](bug-221-a-dripped-download-used-up-the-deadline.md)
and [223](bug-223-a-download-timed-a-drawing.md) are mended, and [222](bug-222-a-posing-relay-puts-off-a-refusal.md) is open. By reading, no count of bytes that a reader goes by depends on a name or on decoding.
