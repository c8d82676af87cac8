# Bug 1161: on a librarian's slow line, long documents could not be deleted or put together

**Partly fixed.** Found by a review of the storage, made within the project, at 50 Mbit/s.

**Cause.** A shared row is coded anew within one commit. That is 168 MB, and had 20 s to arrive.

**Fix.** Staging has time by its size, up to 80 s, which is what its writers will wait. The deletion then took 30 s. Other writes wait behind it.

**A second cause.** A folder is still refused with "only 33 of 40". Under BBR the 40 uploads starve each other, and the librarian took servers for silent.
The case failed 4 times of 4 with BBR, and passed 5 of 5 with cubic and 2 of 2 with Reno. This part is open.

**What failed.** Making Reno a librarian's default. At 200 ms with 2% loss, writes then took up to 7 times as long, and a deletion that had taken 12 s was refused. It was undone.

**Not chosen.** Sending to a few servers at a time. Seven that stall could hold up the rest, and put off a refusal.

**What is left.** By arithmetic a shared row fails under about 17 Mbit/s. Shelving rows ahead of their commit would mend that.

**Tests.** The cases `1161-…`.
