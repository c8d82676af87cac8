# Bug 1780: on a busy machine, one long read holds up all the reads of a Node reader

**Open.** Found by [the recorder](../measurements/loosened-recorder.md), in a review made within the project, once it read documents of over 16 slots. A plain read took 32 s with 6 servers down, and others were refused after 38.
The page has the same code.

**How it showed.** For 15 to 50 s after a long read had begun, no read of that reader ended, while its writes kept their pace. Then all ended within a second.

**Cause.** The secret half takes one step at a time, so that no retrieval can be timed by another. `FixedDelay.finish` unmasks every range of a long read and then pauses for the sum of the times that this took, all as one step.
Each range takes a message and about 70 calls of WebCrypto. On busy cores nearly all of its time is waiting for other threads, so the pause is many times the opening that it is meant to cover.

| Slots of 16 KiB, on four shared cores | Unmasking, ms | Opening | Pause | A plain read beside it |
| --- | --- | --- | --- | --- |
| 64 | 374 | 37 | 374 | 868 |
| 64 | 255 | 22 | 256 | 595 |
| 256 | 955 | 133 | 957 | 2,354 |

On starved cores a read of 16 slots took 7.8 s to unmask, 41 ms to open, and then paused for 7.8 s.

It is [not the only cause](bug-1800-a-starved-node-reader-spirals.md). There each aim held the queue for 170 ms on average, of which the look-up took 1, and each plain opening for 470 ms. So about one read a second fills it, with no long one.
The reader's network thread waited for a processor six times as long as it ran, and its reads then also fail as "no answer yet". The Rust readers on the same cores took 0.3 to 3 s.

**Considered, and not built.**

| Option | Against |
| --- | --- |
| A turn for each range | The long read would wait for the whole queue once for each slot |
| Fit the pause to the quickest range, or unmask with Node's synchronous AES | Both narrow the margin of a pause that hides a document's size. That takes the tests of timing, on a quiet machine |
| A second secret half for long reads | Not small. It is the one that costs no privacy |

**Test.** The case 1780. It showed the bug in two runs of three. Its control passed once, and failed once on cores that were starved as well.
