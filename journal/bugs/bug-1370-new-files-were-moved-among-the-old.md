# Bug 1370: a server that ran after an interrupted `migrate node` had its new files moved in among the old

**Fixed.** Found by a review of the operator's tools, made within the project, on real processes. It is a relative of bug 1008.

**Cause.** A repeated run moved whatever was stored, of either format. A start in between could also have taken old pieces for leftovers, had their heads been moved first.

**Fix.** A node with the new roster and a new head only has its folder of old files renamed. The old heads are moved last, so the new program does not start while any old file is left.

**Test.** `a_shard_that_is_not_whole_is_refused_and_a_node_that_ran_before_the_end_keeps_its_old_files_apart`.
