# Bug 1310: a purged version can come back as `older` from old copies

**Open.** It came with the fix of [bug 1007](bug-1007-give-up-erased-what-old-copies-held.md), and was found by reading that.

**What it takes.** Most disks go back to copies from before a purge. Between the purge and the loss the name was stored again, and then replaced or deleted. `export` then saves the purged
version in `older/`, and `give-up` keeps it for `restore`. No reader gets it unless an admin restores it.

**The cause.** The commits between the copies and the present are unknown. A later version on the list is taken to show that the name was replaced, and not purged.

**A fix** needs the newest catalog to say which names were ever purged. `Trail::follow` would then drop their changed versions beyond a gap.

**The test.** `known_bug_1310_a_version_that_was_purged_in_a_gap_stays_out_though_the_name_has_a_later_one`.
