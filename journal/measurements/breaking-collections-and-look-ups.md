# Breaking collections and look-ups

This is a review made within the project, by someone who wrote none of sealing, [the keys](../decisions/keys-in-the-roster.md), [look-ups](../decisions/look-ups.md),
[search without a listing](../decisions/search-without-a-listing.md), `import`, `sync` or the desk. It read the code of `52987a6d`, and then drove 40 servers as real processes with the ordinary commands,
for 25 minutes on four cores of a busy machine. No program was altered, so whatever takes a forged message or roster was only read. The runs are short, and would miss a rare race.

In the runs no read gave wrong or stale bytes, and no acknowledged write was lost. Nothing was found in the derivation of the keys. The worst faults lay where a roster is undone or set aside.

## What broke

*Run* means that it was reproduced, and *rerun* that the same story was tried again after the fix.

| | Story | Cause | What became of it |
| --- | --- | --- | --- |
| 1, read | A thief of the root key publishes a sound new secret, lets librarians write under it, and then publishes the old keys again. Neither `replace-root` nor `salvage` opens those writes | Both took one roster, the newest | Both collect every roster that servers have kept |
| 2, read | The thief keeps the escrow and spoils the list of collections. `salvage` opens nothing | Servers overwrote their one file for each escrow | They keep the first roster with each secret and each collection |
| 3, run | Back up the tenant's folder, remove a member, and `replace-root --stolen` from the backup. She reads what is written afterwards, and the command says nothing of it | Members came from the backup | Only rights that both give are kept, and the rest are printed. Rerun |
| 4, run | `collection remove` is refused as the servers are down. After `turn-keys` and `publish` she is still a member | A draft's revocations were carried on, but not its removals | Carried. Rerun |
| 5, read | A librarian is drafted, and its card taken out again. It can derive all later keys | No new secret began unless it was revoked while drafted | A draft's librarians always count as knowing the secrets |
| 6, read | Someone blocks the librarians after a turn of the keys. Only a document written since then fails, and the page offers to try again, which shows that it is recent | A missing key is found after decoding, but was called a refusal | It is no refusal |
| 7, run | With no fault at all, 12 turns of the keys failed 3 of 2,400 reads in a small library, and 20 in a large one | Keys were checked when an attempt began, and a sibling took up the new roster during its pin | Checked just before the query too. Rerun on the large one: none |
| 8, run | `GET /v1/document?name=%030001brief` gives a collection's brief, without `collection=` | A name was parsed in its stored form | Refused. Rerun |
| 9, read | A writer replaces a long document by a forgery with the true length and fingerprint. Each later `sync` of the true file is acknowledged and changes nothing | The fingerprint of chunks is their writer's word | An upload in chunks is always stored |
| 10, run | After that fix, every `sync` from a second device stored an unchanged file of 5 MB again, and kept a version each time | The ledger noted no new serial for a file of unchanged length | It does now. Two devices that sync the same such file still replace each other's |
| 11, run | `reseal` exits with 5 at any document of over 16 slots | An admin's requests had to be shorter than a chunk | The limit is raised. Rerun |
| 12, read | In a large library a replaced document is shown and quoted under its old title | The details are the index's | [They are held against the version](../decisions/details-of-that-version.md) |
| 13, run | In a large library of 17,000 documents, with an indexer following and a write every 2 s, two of three purges exit with 4, as did a `reseal` | The follower switches every 3 s, sooner than they can rebuild | [Either may do the work](../decisions/details-of-that-version.md#making-the-index-anew-beside-a-follower) |
| 14, run | A CSV that is cut within its last, unquoted cell is imported with that text cut, and exit code 0 | That is also how a file with no final line break looks | Open. A repeat with the whole file mends it |

## What is left

Beside the rows that are open:

- **A thief of the root key could undo a removal** ([since mended](../decisions/what-a-choice-of-collection-showed.md#a-removal-that-a-thief-undid)) that came after the backup, by adding the member again. Servers drop the roster in between, so `replace-root` sees her in both of the others. This was read, and not run.
- **`export` exits with 4 while no librarian is up,** if the keys have turned since the admin's device last asked. [The guide](../../docs/exports.md) says to issue the profile again.
- `search --collection` prints names alone, so only `--json` says which are everybody's.

## What held

| Story | Outcome |
| --- | --- |
| Non-members, a reader, a misspelled and an empty title, for `get`, `put`, `rm`, `ls`, `search`, `sync`, `import`, `log`, `purge` and `reseal`, small and large | Each that was tried was refused, and nothing fell back to everybody's collection |
| A removed member, also with her old profile on a new device while all three librarians are down | She opened nothing new, and it was never called missing |
| A non-member with a member's state folder | Refused |
| A planted name and phrase, sought in every node's folder and log, the indexer's cache and non-members' devices, also after a migration | Not found. This sought plain bytes, and decoded nothing |
| 12,000 records imported into a collection across the size at which a library becomes large. Six servers were down, the importer was killed twice, each librarian once, and the keys turned four times. Then `reseal`. Four people wrote and read back throughout | 400 writes and 400 reads, none refused or wrong. The log has each record once, and the export has them all |
| Six servers wiped, six others then killed, a librarian revoked under writes, and `salvage` from 30 folders, the six stale ones among them | All 59 acknowledged writes were there, and the purged document was not |
| A trial of 1,532 operations with long documents, while servers, a librarian and a relay were killed and the keys turned | No violation. Three reads were refused, by row 7 |
| Purge in one collection of a name that three have | The others and their versions stayed |
| Export, `up --from` with the collections in another order, and `put` of the export's top folder | Each document stayed in its collection |
| A library of `4d0bcc67`, migrated | The same documents, and a deleted long one could be restored. Copies of its profiles work after `profile update` |
| `sync --delete` with a dangling link, with the wrong folder, and after another's replacement of the same length | Nothing deleted, refused, and replaced again |
| The desk: an invitation used twice, edited or superseded, and random bytes | Each was turned away, and honest operators went on |
| Twelve pages of a search in a large library | 144 results, none twice |

Reading found nothing in the look-up's verification and its proofs of absence, in hints, in the rounds of a search, in tickets, or in the second signature on runs.

## Wrong guesses

- That a stolen librarian could name a checkpoint with forged runs, which one server would hand to the others. The second librarian first checks that servers have built it.
- That row 11 came of the six servers that were down when it was met. It needs no fault, only a document of that size.

## Not tried

The page and sign-in, Node and Python, workers, timing of any kind, and libraries of over 17,000 documents.
