# Bug 1840: a power cut brought back what the servers had called erased

**Fixed.** Found by a review of the storage, made within the project. `purge` exited with 0, the servers lost power, and the purged pieces were on their disks again until each had started and swept them anew. A disk that was retired in that state kept them.

**Cause.** Removing a file does not sync its folder. Only the next write did, and none need follow a purge.

**Fix.** A server syncs its folder before it answers `GetErased`, and claims only what a finished sync covers. An indexer's cache and an admin's `texts-` folder had the same mistake, and are synced too.

**What failed.** The first fix dropped a sync after 2 s, so that one slow disk failed every purge. A check of it, made within the project, found that, and the case 1882 shows it mended.

**Rejected.** Syncing at each removal, which would cost every server two syncs a second while writes go on.

**Test.** `no_power_cut_brings_back_what_the_servers_have_called_erased`, on the simulation's disk. No real power cut was tried, and the two caches have no test. **Cost.** One sync for each time that `purge` asks.
