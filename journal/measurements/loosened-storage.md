# Checks of the storage and the keys that had been loosened

A review of the storage, made within the project, went through four checks that had become weaker, and through the caveats of the guides that stand in for a fix.

## The checks

| Row | What was done | Test |
| --- | --- | --- |
| K118 | Open [bug 10](../bugs/bug-10-a-receipt-on-the-librarians-word.md) has expected failures again. The four stories that pass with three librarians now also run with fewer, and fail there. At first two failed for another reason: the thief ran the honest code, which refused bytes that the writer had not signed. It now leaves the signature off. With three it does not, so there `two_signatures.rs` is the real check | The four `known_bug_10_…` of `receipts.rs` and `stolen_librarian.rs` |
| K127 | Restored by [bug 1031](../bugs/bug-1031-a-checkpoint-on-no-disk.md)'s fix: the story with no copy passes beside the one with one copy. It starts the librarian first, which the first version did not need. That is sound, since only a librarian has the keys that seal a run. What is left after a purge must fail | `servers_that_start_at_a_head_whose_checkpoint_is_on_no_disk_get_it`, and the case 1031 |
| K130 | Bounded. A seed may declare a loss only if the register lacks the endorsed snapshot, and at most a tenth of the seeds may. 1 of 76 did. The guide's steps run as they stand again, against a forged head. The test that adds `declare-loss` stays: its servers have all restarted and its register is lost, which nothing can tell from [a restore of both](../bugs/bug-1301-every-node-goes-back-to-one-backup.md). The guide now says so | `seeds_with_a_stolen_root_key_recover`, `the_guide_as_it_stands_undoes_a_forged_head_while_the_servers_run_on` |
| K141 | Reviewed, as below. No fault was found. It is no outside review | `keyring/spares/tests.rs` |

## The spare keys

All of them follow from one secret, which is derived from the era's for each generation. A credential gets two keys by HPKE: everybody's, and one of its own. Its own gives the labels and keys of its lockers, each of those has a collection's key, and that opens the collection's holding.
It is a tree of key wraps, from keyed BLAKE3 and ChaCha20-Poly1305.

| Question | Answer |
| --- | --- |
| Can a person open another collection? | No. Each derivation has its own label, whose length is hashed too, and none leads upwards. A test tries every key that she can reach on every locker |
| Does what a leaver kept open the next spares? | No. Every removal and revocation begins a generation, and so another secret. Tested, also through the rosters that the vault makes |
| Is a nonce used twice? | Only for the same plain text, since it is a keyed hash of that |
| The sender's HPKE key is derived from what is wrapped. Who else can derive it? | Where there was no room for lockers, every other owner. They learn everybody's key, which they have, and that this credential has a spare, which its first two bytes all but show |
| Can spares be forged? | They lie in the signed roster |
| What does a stranger see? | How many credentials there are, two bytes of each key, their order of issue, and memberships to the next 64. Lengths show neither members nor titles, and no label recurs. Tested. Where room runs out, the place at which it does gives the sum of the memberships before it |
| Does an expired or revoked credential get one? | No: `live_keys` leaves it out. A test library's own profiles have no record, and are left out only when revoked |
| What is assumed? | That an Ed25519 key may serve as an X25519 key too, as for every other wrapped key here. A stolen profile opens the spares of every roster that was made while it counted |

## The caveats

| Row | Verdict | Why |
| --- | --- | --- |
| C1 | Fixed, with a limit | [Bug 1055](../bugs/bug-1055-uploading-an-export-published-it.md): an interrupted export and its `collections/` are left out. A bare copy of `documents/` is only files |
| C2 | Open | [Bug 1066](../bugs/bug-1066-expired-keys-opened-later-documents.md), whose case must fail |
| C3 | Fixed, with two remainders that are open | Removal and `restore` seal afresh by themselves. Left are a removal that finds no librarian (`known_bug_1064_…`) and [a full archive](../bugs/bug-1530-a-second-leaver-found-no-room.md) (a case 1530) |
| C4 | Fixed where a node can see, and else a limit | [Bugs 1070](../bugs/bug-1070-a-purge-left-the-document-in-copies.md) and [1743](../bugs/bug-1743-a-purge-passed-over-shards-that-it-could-not-see.md): a purge erases such a copy, or names it and fails. No node sees the tenant's own |
| C5 | Fixed, with limits | [Bug 1071](../bugs/bug-1071-a-purge-left-words-titles-and-pieces.md): devices drop the title, and the purge waits for workers. Nothing reaches a device that is off. The name stays in the log by design, since its hash covers every entry |
| C6 | Open | [Bug 1072](../bugs/bug-1072-a-deleted-document-was-served-and-probed.md), whose case must fail |
| C13 | A choice, which a fix could only reverse | With no librarian nobody can ask the provider. Either those who are signed in read on, or all of them stop after 15 minutes. `revoke --subject` needs no librarian |
| C14 | Open, and a limit with one librarian | K118 above. With one there is nobody else to sign. With two, a second signature would stop writes whenever either is down |
| C15 | Limits | Bugs 1031 and [1176](../bugs/bug-1176-every-server-lost-a-tile.md) show that the bytes are then on no disk. Both have expected failures that do not depend on timing |
| C16 | Limits | With over 16 disks lost, a librarian's memory is a last chance and no promise. `give-up` saves what earlier stripes hold, as versions. A library that keeps none has no place for them but an export |
| C17 | Fixed | [Bug 444](../bugs/bug-444-a-new-root-key-erased-kept-versions.md): the longer time is written into `library.toml`, and the guide has no such step |
| C19 | A limit | Bug 1301: every node is as it was after a power cut on that day. So is [bug 1524](../bugs/bug-1524-restoring-everything-let-a-revoked-person-in.md) |
| C20 | A limit | Servers and a reader that have all heard nothing are as they were before the change. `publish` refuses before enough such servers are left, unless the tenant says that they are gone |
