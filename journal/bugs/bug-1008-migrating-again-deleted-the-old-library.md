# Bug 1008: migrating again after going back deleted the old library

**Fixed.** Found by a review of the operator's tools, made within the project, on real processes. Operators went back from a migration, and left `before-migration` in place. The old library took a write.
A second `migrate node` then deleted every stored file on all 40 servers, and said that they were kept.

**Cause.** It took that folder's being there to mean that the node had switched, and so that the live files were the new library's.

**Fix.** The formats of the node's roster, heads and register say whether it has switched. One that has not is checked against the parcel in all three folders, and its files are moved to join whatever was left.
One that has, and gets a parcel again, removes only the files that this parcel brings. It sets the others aside. A node that is half of each is refused.

With etcd, a register that an earlier migration had moved on stalled the next in silence (bug 1180). `migrate node` now fails there, and says how to remove it.

**Test.** `a_node_that_went_back_in_any_way_loses_no_old_file_when_it_migrates_again`.

**Cost.** A replaced parcel's pieces take room in `before-migration` until that is deleted.
