# Bug 2220: `salvage` of a rolling upgrade's copies passed over what most of them had

**Fixed.** Found by a check of the fix of [bug 2141](bug-2141-salvage-could-not-read-the-upgrades-copies.md), made within the project. No release had it. One write fell after the third of ten servers was copied, and `salvage` exported nothing.

**Cause.** That fix took a last manifest for merely staged unless nearly all copies had it. It went back to the one before, whose pieces only three had. And one copy with its linked heads, which had moved on with the server, kept it from looking at manifests at all.

**Fix.** It takes the newest manifest that enough shares have to read it. It goes back to the parent only if no piece in the copies is on too few shares. A head counts only if some folder has its manifest.

**Test.** The case 2220.

**Cost.** Not measured.
