# Why the decoder stays busy until its pause ends

## The problem

A review of `8ac5056` timed the Rust reader's decoding from outside, although decoding had [threads of its own](two-halves.md) and ended
with a fixed pause. A relay held back the last byte of a fold, sent it, closed its side of the connection 400 µs later, and timed the
reader's answering close. Linux often wakes the network thread on the core where the decoder runs, and lets it wait there. About 45% of
the closes waited, and among those, 250 KB of prose was told from 250 KB of noise in 173 of 180. One server did the same to a
reader without a relay, in 140 of 212.

## What we had believed

- **That separate threads cannot delay each other on a machine with idle cores.** The scheduler does not promise that.
- **That a sleep hides how long the work before it took.** It hides that from the caller. But it frees the core, and whoever waits for
  the core sees when.
- **That the wiretap covered hang-ups.** It had one, for servers only. It waited 1.5 ms on a timer that counts whole milliseconds, by
  when the decoding was over. Its two documents also took equally long to open.

## The options

| Option | For | Against |
| --- | --- | --- |
| Close every connection before decoding | Nothing can react. The command does this | An open reader follows its relay twice a second, and would pay a handshake and a slow start for each document |
| Stop the network half during the pause | Nothing can react, whatever the cores | Retrievals of one client would hold each other up, and the halves would share a lock. Not built |
| Run the decoder at idle priority | The network half always goes first | A busy device would starve it and overrun the pause. Waking on a busy core is also quicker than on a sleeping one, which still shows. Not built |
| Close a broken connection after a random wait | Cheap | Closing is only one reaction. TLS's alerts and TCP's window are others. Not built |
| **Keep the decoder's core busy until the pause ends** | Every wait for that core ends at a moment that does not depend on the document. The pause is no longer than it was | 5 ms of one core for each retrieval, or 50 ms without a relay |

A load generator makes hundreds of retrievals a second in one process, which would take 3 to 30 cores. So it alone may sleep
(`Options::sleep_through_pauses`). Its waits are as long either way.

## The test, and two that could not fail

The wiretap's new condition is `hang-up-after-last-byte`. It compares a document that expands to 1 MiB with a missing one.

At first we only confined the reader to one core, and the leak did not show in 300 rounds: the waking thread mostly interrupted the
decoder. Under `SCHED_BATCH` it did wait, but so long for other programs on that core that 60 rounds came out 29 to 31. Under `SCHED_FIFO` it waits
for the decoder and for nothing else. That is the worst scheduler that a device could have, and the one that the test now uses. It takes
privilege. Without that the test falls back to `SCHED_BATCH`, and sees the leak only on a quiet machine.

Rounds, of 300, in which the reaction to the hang-up was slower for the compressed document. Measured once each, in the test profile, on one
32-core virtual machine with a load average of 50 to 120. An alarm takes p = 7.5e-9.

| The decoder | A relay hangs up | A server hangs up |
| --- | --- | --- |
| sleeps, as at `8ac5056` | **238**, p = 2e-25 | **206**, p = 9e-11 |
| stays busy | no alarm | no alarm |

With the busy decoder, the most uneven of the 40 measures was 164 to 136. The planted bug `sleep-in-the-pause` keeps the old behaviour at hand.

Later the planted bug was missed in a clean run, with 199 rounds of 300 where an alarm takes 201. A virtual machine can take milliseconds to wake an
idle core, so the reader often found the last byte and the hang-up together, or the tap was late to see the close. Now each reader has a core of its own,
the taps have others, and none of those falls idle. The hang-up comes after 800 µs, and both tests run alone, for 600 rounds. A relay then sees the
planted bug in about 520 rounds and a server in about 400, where an alarm takes 372.

## A writer could mark a document

A pause hides only work that fits it. The same review uploaded valid zstd of 9,000 tiny blocks. Its retrieval took 40.7 ms for 5.6, and was guessed
200 times in 200. We had bounded how far a slot may expand, and taken that for a bound on the time.

| Option | Against |
| --- | --- |
| A pause long enough for the worst frame | Every reader would wait 40 ms more |
| Inspect the frame, and limit its blocks | We would have to know every way to make a frame slow |
| Store nothing compressed | Texts would take several times the scan |
| **The librarian expands the upload and compresses it again** | Up to 7 ms of its processor for each slot. It runs zstd's decoder on a writer's bytes, as every node already does on blobs |

What is stored now follows from the document alone. An upload that does not expand is refused, where it used to fail for its readers. Each writer has
4 of these computations at a time, and cancelling does not free one.

## What is left

- The writer still chooses the document, and some contents expand more slowly than others. We have not searched for the slowest.
- A busy loop and a decoder use a core's caches and its sibling thread differently. We did not try to measure that.
- Whatever the caller does after the pause can still delay the network half. The command disconnects first. The reading room does not.
