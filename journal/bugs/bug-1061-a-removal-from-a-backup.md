# Bug 1061: a removal or a revocation from a restored folder was dropped

**Fixed.** Found by a review of the keys, made within the project. Both commands ended with 0.

**A refused `collection remove`** lived only in its draft, which was ignored once a node's roster had been copied in. Every new roster now repeats what a draft took away from its own parent, and `sign` lists that.

**`revoke NAME`** knew only the keys in the folder's record. The roster now gives a revoked name a random number, and a credential of that name counts only if it carries that number, as those issued afterwards do.
A roster's version would not do for that, since two folders use the same ones. A list of exempt keys would have made `issue` publish.
Each member of a collection is stored with a hash of its holder's name, so `collection remove` finds such keys too, and a subject under any issuer. Members that were added before this have none.

**The cost.** Whoever has the roster can test a guess at a revoked name. A folder that does not know of the revocation issues useless credentials to that name. A member takes about 10 bytes more.

**The tests** are `removal-from-a-backup-is-dropped.py`, `revoke-from-a-backup-misses-a-key.py`, `twins::story`, and `a_name_stands_for_the_keys_that_another_folder_issued_too_and_can_be_issued_to_again`.
