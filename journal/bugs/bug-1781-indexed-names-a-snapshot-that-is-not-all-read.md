# Bug 1781: a search's `indexed` named a snapshot that the indexer had not wholly read

**Fixed.** Found by a review of the recorder's checks, made within the project. A program that waited until `indexed` had reached its write, and then searched, could find nothing: 5 of 10 searches did, beside a slowed indexer.
Each of those answers said that it was incomplete, with 355 documents `unsearched`. The recorder had met this before, and its check was then loosened. [It is strict again](../measurements/loosened-recorder.md).

**Cause.** So that slow PDFs hold up nothing, a following indexer publishes what it has read after 3 s, or 60 in a small library. The header had one snapshot, that of the catalog which the indexer began with, and a search reported that.

**Fix.** The header also has `read`, the snapshot up to which all was read, and a search reports that. An update that runs out of time carries it on from the index that this indexer last made.
The library's header would not do, since another indexer may have read what this one has not. If the cache has lost a text too, it is 0.
The page makes its writes conditional on the snapshot of a result's details, so it now gets the header's own apart.

**Cost.** One trailing number in the header, only while the indexer is behind. Earlier readers pass over it. `indexed` stands still until an update has read everything, also for a slow PDF of another collection.

**Tests.** `indexed_reaches_no_write_that_the_indexer_had_no_time_to_read`, the case 1781, and the recorder's `searched`.
