# Bug 804: a commit gave up on servers that had healed

**Fixed.** A write was refused with only two of ten servers down. Seed 3 of the family with open readers showed it.

**The cause.** Two servers refused to stage because their disks failed, and healed 40 ms later. A third was then cut off. The librarian waited 2 s for that one, and never asked the first two again.

**The fix.** Before a commit gives up, it asks once more the servers whose trouble is over 0.3 s old, if they would make its quorum. A retrieval's hedge has the same rule.

**Cost.** One more round of calls before such a refusal. The seed is its only test.
