# Bug 1780: on a busy machine, one long read holds up all the reads of a Node reader

**Fixed for Node, and lessened for the page.** Found by [the recorder](../measurements/loosened-recorder.md), in a review made within the project, once it read documents of over 16 slots. A plain read took 32 s with 6 servers down, and others were refused after 38.
The page has the same code.

**How it showed.** For 15 to 50 s after a long read had begun, no read of that reader ended, while its writes kept their pace. Then all ended within a second.

**Cause.** The secret half takes one step at a time, so that no retrieval can be timed by another. `FixedDelay.finish` unmasked every range of a long read and then paused for the sum of the times that this took, all as one step.
Each range took a message and about 70 calls of WebCrypto. On busy cores nearly all of its time is waiting for other threads, so the pause is many times the opening that it is meant to cover.

| Slots of 16 KiB, on four shared cores | Unmasking, ms | Opening | Pause | A plain read beside it |
| --- | --- | --- | --- | --- |
| 64 | 374 | 37 | 374 | 868 |
| 64 | 255 | 22 | 256 | 595 |
| 256 | 955 | 133 | 957 | 2,354 |

On starved cores a read of 16 slots took 7.8 s to unmask, 41 ms to open, and then paused for 7.8 s.

It is [not the only cause](bug-1800-a-starved-node-reader-spirals.md). There each aim held the queue for 170 ms on average, of which the look-up took 1, and each plain opening for 470 ms. So about one read a second fills it, with no long one.
The reader's network thread waited for a processor six times as long as it ran, and its reads then also fail as "no answer yet". The Rust readers on the same cores took 0.3 to 3 s.

**Fix.**

- One message carries up to 64 ranges, and each such message is a step of its own. Other reads take their turns between them. Aiming and opening are still one at a time, each with its pause.
- Node unmasks ranges with its synchronous AES, which needs no other thread.
- The wait for an aim ages no attempt, so a queue at the secret half no longer causes hedges that lengthen it.

**Cost.** The pause is still as long as the unmasking, so in Node that of a long read is shorter. These are medians on four busy cores, for 256 KiB a slot and text that expands almost fourfold.

| | Least pause, ms | Unmasking | Opening | Overruns |
| --- | --- | --- | --- | --- |
| 16 slots, before | 74 | 109 | 20 | 0 of 8 |
| 16 slots, synchronous AES | 74 | 73 | 33 | 0 of 8 |
| One slot, before and now | 10 | 9.2 | 5.1 | 1 of 60 |
| One slot, synchronous AES | 10 | 4.7 | 5.5 | 6 of 60 |

The last row is why plain reads keep WebCrypto. At its quickest, unmasking 16 slots took 43 ms and opening them 15. No timing was measured on a quiet machine.

**What failed.** A first version allowed each step 0.9 s for each of its ranges. A device that was paused in that step would then have waited as long again. The secret half now times each range.

**What is left.** The pause of a long read still holds up the others: 21 s for 1,024 slots with a twentieth of a processor. A second secret half for long reads would end that, and was not built. A page still uses WebCrypto.

**Tests.** `web/reader/test/held-up.test.ts`, and the case 1780, whose verdict depends on the machine.
