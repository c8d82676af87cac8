# Bug 1781: a search's `indexed` names a snapshot that the indexer has not wholly read

**Open.** Found by a review of the recorder's checks, made within the project. A program that waits until `indexed` has reached its write, and then searches, can find nothing: 5 of 10 searches did, beside a slowed indexer.
Each of those answers said that it was incomplete, with 355 documents `unsearched`. The recorder had met this before, and its check was then loosened. [It is strict again](../measurements/loosened-recorder.md).

**Cause.** So that slow PDFs hold up nothing, a following indexer publishes what it has read after 3 s, or 60 in a small library. The header has one snapshot, that of the catalog which the indexer began with, and a search reports that.

**The fix to try.** The header gains a trailing field: the newest snapshot whose documents were all read, which an update that ran out of time carries on from the header before. A search reports that as `indexed`.
The page takes `indexed` for the snapshot of a result's details, and makes its writes conditional on it. So it must get the header's own snapshot apart, or it would call a new document changed. None of this was built.

**Test.** The case 1781, and the recorder's `searched`.
