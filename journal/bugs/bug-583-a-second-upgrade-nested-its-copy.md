# Bug 583: a second upgrade by the guide put its copy inside the first one

**Fixed.** It was suspected in a review made within the project, and then shown by following the guide twice.

**Cause.** If `data.before` was still there, `cp -al data data.before` made `data.before/data`. Going back then started the server from the copy of the upgrade before, with a second shard in `data/data`. No purge erases anything there.

**Fix.** The recipe first discards the earlier copy. It copies and moves with `-T`, so no folder can land inside another.

**Test.** `a_second_upgrade_leaves_no_copy_inside_the_data_after_going_back` follows the guide. It was seen to fail with the earlier recipe.

**Cost.** None. An operator who has upgraded twice by the old recipe should delete any `data/data` or `data.before/data`.

This fix discarded too much, which became [bug 601](bug-601-a-repeated-upgrade-discarded-its-copies.md).
