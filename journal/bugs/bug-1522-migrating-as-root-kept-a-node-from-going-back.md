# Bug 1522: after `migrate node` as root, a node could not go back

**Fixed.** Found by a review of the migration, made within the project.

**Cause.** `before-migration` and the old roster in it were root's, so the node's user could not read them.

**Fix.** They get the owner of the data folder, as the new roster already did.

**Test.** The case 1522.
