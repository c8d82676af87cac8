# Bug 1065: after a restore the same keys came again

**Fixed.** Found by a review of the guide to disasters, made within the project. A removed member opened later documents with her spare from a draft that was lost, or with keys from before the whole library went back to a backup.

**The cause.** A generation's keys followed from the root key and the roster's version alone, and a draft had real spares.

**The fix.** Later eras have random secrets. One begins with each declared loss, and with the first roster from a folder that was copied or restored. A draft has no spares of a new generation.
[The design](../decisions/rosters-name-their-ancestors.md#no-key-twice) has the other options, and two cases that this cannot notice.

**The cost.** Each restore of the folder turns the keys, and lengthens every ring a little.

**The tests** are `a-drafts-spare-outlives-a-removal.py`, `restored-library-uses-its-keys-again.py`, `twins::story`, and `a_library_that_is_restored_with_its_tenants_folder_never_turns_to_keys_that_it_had`.
