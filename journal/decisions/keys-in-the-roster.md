# Keys live in the roster

## The problem

Any one operator could read every document, and any reader could list a sealed matter. A server cannot refuse a read that it cannot see, so only encryption can decide who reads what.
That brings four questions: where keys are kept so that none is lost, how a device gets them without showing what it holds, how somebody is removed, and how reads still need no librarian.

## Where they are kept

| Option | For | Against |
| --- | --- | --- |
| In commits, changed by an admin's write (the first plan; not built) | Needs no root key. The roster stays short | A new kind of write, which a second librarian must repeat exactly. A field in every manifest and summary. A declared loss would undo a removal. Replacing the only librarian leaves nobody to wrap the keys for the next |
| **In the roster** | Already signed by the tenant, stored by every server, brought by every pin, named by every manifest, and changed exactly when a librarian, a root key or a credential leaves | Every device downloads it at every change of members. Only the offline key can turn the keys |
| A hash in the roster, and the rest beside it (not built) | A short roster | A second thing that servers store, repair and hand to new nodes, atomically with the first |

With the roster, no manifest changed, and the rule that sends queued writes back after a revocation also served for removals.

## Generations

All is derived from one secret for each era, so turning every collection costs no more than turning one. They therefore share one number, which also hides who lost a member.
A hash chain would give a member one key for all the past, but the tenant would walk 4,096 chains from their far ends. A tree takes 32 hashes, and a ring has one key for each bit of the generation's number.

The first secrets were to be random. Deriving each from the root key gave a genesis its keys with no plumbing, and an interrupted command the same files again.
The wraps had to follow: with AWS-LC's HPKE, two tests of a killed migration failed, since a rerun wrote other bytes. The `hpke` crate takes a seed.
That had a gain that was not looked for: a librarian can make the recovery keys' wraps again, and so seals nothing under a roster whose escrow is junk.

## Getting them to a device

A profile has its keys. When the roster's edition moves, every device asks a librarian once. That alone would have broken reads for a device that was off during a revocation, while librarians are down.

| Way to do without a librarian | Roster | |
| --- | --- | --- |
| **A wrap of everybody's key for each credential, up to 2,000** | 83 bytes each | Chosen. Most people sign in, and so have none |
| Subset-difference broadcast encryption (not built) | About 40 bytes for each revoked key, for any number of people | No kept crate, and migrated profiles have no place in the tree |
| A wrap of each credential's whole ring (not built) | Its length shows how many collections somebody holds | |

Asking for a key when a document fails to open is the natural design, and shows which generation was read. It is kept as a planted leak.

## Sign-in

A token's groups name its bearer's collections, so relays now get a librarian's ticket. Tickets end with their tokens, within 14 minutes, which would have made librarians necessary for reading.
Long tickets would have kept leavers in. So a relay honours an expired one only while it reaches no librarian itself. What is lost is signing in during such an outage.

## Figures

From `cargo run -p lanternfold-protocol --example keys`, the least of five, on a machine that was fully loaded. Sealing 256 KiB takes 0.35 ms and opening it 0.30; 5 KB takes 16 and 8 µs.
The cipher alone, built as the page is and run in Node, takes 1.3 ms for 256 KiB, and 1.0 if optimised for speed. Its first call took 8 to 12 ms, which misses the 2 ms that were asked for.

| Collections, each with a group | Credentials | In the roster | A turn | A librarian opens them |
| --- | --- | --- | --- | --- |
| 0 | 3 | 0.9 KB | 0.8 ms | 0.2 ms |
| 20 | 200 | 25 KB | 45 ms | 1 ms |
| 4,096 | 0 | 182 KB | 181 ms | 141 ms |
| 4,096 | 20,000 | 1,063 KB | 651 ms | 150 ms |

At generation 1,000 a padded ring has 33 KB. One of 100 collections takes 0.09 ms to hand out and 0.14 to check.
So one change of members sends 60,000 open devices 2 GB of rings, and at 4,096 collections 11 GB of rosters. That has not been run.

## What a review made within the project found, before it was built

| Finding | Answer |
| --- | --- |
| A thief of the root key overwrites the only copy, or has writes sealed under a secret that is then undone | Servers keep every roster that brought a secret or a collection. Librarians refuse keys that drop earlier ones, and `replace-root` takes over the secrets of the rosters that it undoes. A librarian that restarts under such a roster knows nothing earlier, but then cannot open the catalog |
| A stolen librarian mints a writer's ticket | No librarian takes a ticket |
| It hands out a false key or title | The roster's checks cover both. It can still leave a collection out, which is an error and never "not found" |
| Members fill the roster, and no revocation fits | They may take half. The cost of downloading it stays |
| The first roster of a revocation still lists the librarian | The secret changes in that first roster |
| Servers should refuse commits under an old generation | Not done: that would also refuse to stage again a commit that is already in the register. A librarian asks another server for the roster every second or three, and one that can commit reaches 28 that have it, so it knows within 13 tries |
| A removal at the provider has no bound | True. It is a procedure in the manual. Turning by the clock would make every device need a librarian each period |

## What a second review found in the code

| Finding | Answer |
| --- | --- |
| Files were named by their escrow, so a thief could keep that and overwrite all 40 with junk for the rest | They are named by version. Secrets open without the list of collections |
| `replace-root` saw only each node's newest roster, so a thief's second roster hid the secret of its first | It collects the kept ones, as `salvage` does |
| From an old backup it gave removed members their rights back | It keeps only rights that every later roster has, and prints the rest |
| A removal whose publishing failed was dropped by the next command, and a drafted librarian kept the secrets | A roster that replaces a draft takes on what that took away |
| A missing generation was a refusal, which people and scripts retry. That would show that the document is recent | It is a denial |

A thief who also runs a librarian of its own can still commit what nobody opens, as it can purge.

## Wrong guesses

- "A librarian's refusal is enough for a non-member's write." With three librarians a signed write that has left is in doubt, whatever one of them says, so the writer got "outcome unknown". It now asks first.
- The first commit after a removal sealed its names under the catalog's keyring, which was still the last commit's. Each commit now takes up the keys of the roster that it names.
- A reader that lacked a collection's newest key refused all of it, the earlier documents too. The wiretap's control case found that.
- "A device that is refused its keys can wait 5 s." The tenant tells librarians last, so a device that follows the library often asks before they have the roster. Two of 60 seeds found reads that failed in that gap.
