# Bug 1161: on a librarian's slow line, long documents could not be deleted or put together

**Partly fixed.** Found by a review of the storage, made within the project, at 50 Mbit/s.

**Cause.** A shared row is coded anew within one commit. That is 168 MB, and had 20 s to arrive.

**Fix.** Staging has time by its size, up to 80 s, which is what its writers will wait. The deletion then took 30 s. Other writes wait behind it.

**What is left.** By arithmetic it fails under about 17 Mbit/s. And 40 uploads starve each other, so the librarian may take servers for silent: the folder was refused with "only 31 of 40".
A node has no [clock for a full line](bug-1153-a-slow-line-passed-for-an-outage.md). Shelving rows ahead of their commit, a few servers at a time, would mend both. The cases `1161-…` show it.
