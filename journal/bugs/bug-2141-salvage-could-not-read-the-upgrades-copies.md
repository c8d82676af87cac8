# Bug 2141: `salvage` could not read the `data.before` that the guide makes

**Fixed.** Found by a test of the operator's tools, made within the project. All ten copies held a given-up document, and `salvage` said that no folder has a snapshot.

**Cause.** It took the snapshot from the `head-` files, which the upgrade's steps leave out. The cases 2039 and 2070 hid that by putting them back.

**Fix.** If no folder has a head, it takes the newest manifest that 24 shares have, [unless that looks merely staged](bug-2220-salvage-passed-over-what-most-copies-had.md). To copy the heads in the guide would not have helped the copies that exist.

**Tests.** The cases 2039 and 2070 no longer put the heads back. A test in `operations/src/salvage.rs` has the rule.

**Limits.** No signature vouches for that snapshot. If it was staged and never committed, and no commit followed before the copies were made, its writes may be exported although they were not acknowledged. The command says so.
If a rolling upgrade's copies have no manifest in common, because writes went on for long, it refuses. A stripe that was rewritten again and again meanwhile may have no version on enough copies, and its documents are then named as missing.

**Cost.** Not measured.
