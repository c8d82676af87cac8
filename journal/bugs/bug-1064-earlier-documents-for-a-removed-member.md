# Bug 1064: a removed member could fetch earlier documents

**Partly fixed.** Found by a review of the tenant's work, made within the project. With no librarian in reach, her plain `get` gave a brief that she had never fetched. After a `reseal`, a restored long document was open to her again.

| Cause | Fix |
| --- | --- |
| Her device went on with its old keys | It lets go of every collection for which the roster's spares show that it is no member |
| A long version comes back under the key that it had | `restore` seals it afresh |
| A copy of her keys opened all until an admin remembered `reseal` | Before it files a roster, the tenant's folder notes each collection that loses a member by it. The command that publishes it then seals those afresh, as an admin whose key is only in memory. The note stays until that is done |
| A revoked admin, indexer or member of a group is in no collection's list | The first two, and a key that is not on record, count for all collections. A subject counts for all that have a group |
| It exited with 0 after leaving [long documents](bug-1451-a-revocation-filled-the-archive.md) or [an index with scans](bug-1452-a-removal-took-scans-out-of-search.md) | It seals the first afresh without room, and exits with 4 for whatever it has to leave |

**What is left.** Nothing can be written while no librarian runs. The removal then warns and exits with 0, which [the cases of bug 1060](../../testing/bugs/cases/1060-woken-librarian-seals-for-a-removed-member.py) rely on, and the next roster from that folder finishes it.
Librarians could seal short documents afresh unasked, but long ones and the index pass through a client. That has not been built.
A revocation by name cannot know that another copy of the folder made that person an admin. A revoked librarian's key opens what was written in its time.
A restored long document is open to her until `restore` has sent it again, and a Rust program must call `reseal_restored`.

**The cost.** A removal takes as long as `reseal`, which reads the whole library if that has an index, and does so on the tenant's machine. It first lets go of the root key and of the folder, so a revocation need not wait.
Somebody who is removed and added again needs a librarian for the earlier documents too. So does a member for whom the roster has no spare.

**The tests** are the two cases 1064, `kept_keys_open_no_earlier_document_after_a_removal_or_a_revocation`, the two more of that name for an admin and a group, `the_next_roster_finishes_a_removal_that_found_no_librarian`,
`a_device_that_takes_its_spare_lets_go_…` and `a_long_document_that_is_restored_after_a_removal_gets_a_new_key`. `known_bug_1064_…` shows what is left.
