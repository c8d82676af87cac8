# Bug 1066: an expired credential's keys opened later documents

**Partly fixed.** Found by a review of the guide to disasters, made within the project. With her old keys in a visitor's profile, a former member read what was written to her collection 65 s after her expiry.
Losing a group at the provider was the same.

**The cause.** Only the root key can begin a generation, and it is offline. No node even knows of the expiry, since `issue` needs none.

**The fix.** A titled collection has a second tree of keys, with a leaf for each minute. A librarian seals each record under the generation's key and that minute's, and the indexer likewise the collection's words.
A profile, and a librarian's reply, has the minutes up to the end of that credential or token, which is at most 26 keys. So nothing happens at an expiry, and nobody needs a librarian more often than before.

| Tried or considered | Outcome |
| --- | --- |
| Minutes only in profiles and replies | `members_read_their_collections_after_a_removal_while_no_librarian_runs` failed. Spares now have them too, once for each collection. Once for each member would have left room for 280 memberships |
| Librarians begin generations by the clock (not built) | Every device would need a librarian each minute |
| Rosters that are signed ahead for each expiry (not built) | Each would be a rival of the tenant's next, and nobody knows when a group will be lost |

**What is left.**

- Names and details have no minute. A listing opens whole or not at all, so one write by a fast clock would close a collection's list to all who sign in.
- Nor have everybody's documents, which whoever can fetch them may read, unless that is an operator. Nor has the log.
- With over 100 collections, admins and the indexer get all minutes, since their rings would take megabytes.

`tenant turn-keys` ends all three.

**The cost.**

- A clock that is ahead seals documents that open only for those whose credential or sign-in lasts until then. It is an error and never a wrong answer, and `turn-keys` with `reseal` mends it. A stolen librarian can do the same.
- The roster has no check for minutes, which differ from person to person. A stolen librarian can hand out false ones, and that device's reads of the collection's documents then fail until the key is revoked.
- A padded ring grows by 880 bytes for each of the library's collections, up to 88 KB. Spares cover about 200 collections, a quarter of what they did.
- A device with a ring of an earlier release asks a librarian once. Earlier programs cannot open the new records. Whoever holds a record's bytes sees its minute.

**The tests** are the case `1066-expired-keys-open-later-documents`, `a_ring_opens_a_collections_documents_up_to_its_expiry_whatever_keys_a_stranger_adds`
and `a_spare_gives_nobody_a_minute_beyond_their_expiry_and_takes_none_away`. `1066-expired-keys-open-later-titles` shows what is left.
