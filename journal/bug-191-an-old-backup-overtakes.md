# Bug 191: an old backup's versions overtook the real ones, and took the library back to a retired cell

**Fixed.** Every node that the backup knew of was off. Each `revoke` filed a roster all the same, and advised trying again when more servers were up. After two of those, the roster that had
retired the old servers was no longer later than the folder's. So with them started, `replace-root` went back to them without a word, and a read gave the old text of a replaced document.

**Cause.** The guard of bug 5 looks for later versions, and `publish` filed a roster even if there was nobody to offer it to.

**Fix.** `publish` files nothing unless some node answers. Any node that does, and that has a roster which the folder lacks, stops it as before. A revocation stays in the draft.

**Test.** `a_folder_that_reaches_no_node_files_no_roster`, in `crates/operations/src/tenant/publish/tests.rs`.

**Cost.** None.
