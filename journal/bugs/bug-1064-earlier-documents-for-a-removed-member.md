# Bug 1064: a removed member could fetch earlier documents

**Partly fixed.** Found by a review of the tenant's work, made within the project. With no librarian in reach, her plain `get` gave a brief that she had never fetched. After a `reseal`, a restored long document was open to her again.

**The cause.** Her device went on with its old keys, and a long version comes back under the key that it had.

**The fix.** A device lets go of every collection for which the roster's spares show that it is no member. `restore` seals a collection's long document afresh if its key is of an earlier generation.

**What is left.** Somebody who alters her program, or for whom the roster has no room, still opens the earlier documents until an admin runs `reseal`. `collection remove` now says so.
A restored long document is open to her until `restore` has sent it again, and a Rust program must call `reseal_restored`.
Sealing afresh by itself was thought through and not built. A librarian can do it for short documents only: long ones and the index of the text pass through a client. The tenant's command could be that client,
but would bring every document to the machine with the root key, and a removal must succeed while no librarian runs.

**The cost.** Somebody who is removed and added again needs a librarian for the earlier documents too. Such a `restore` sends the document once, and keeps one more version.

**The tests** are `removed-member-fetches-earlier-documents.py`, `restore-reopens-a-long-document.py`, `a_device_that_takes_its_spare_lets_go_of_a_collection_that_it_has_left`,
and `a_long_document_that_is_restored_after_a_removal_gets_a_new_key`. `known_bug_1064_kept_keys_open_earlier_documents_until_a_reseal` shows what is left.
