# Attacking the designs for large libraries and collections

Before they were built, the outline and five designs (catalog, look-up, search, keys, sealing) each had a review made within the project. It was on paper, with the protocol and
the librarian's code at hand, and **nothing was run**. So these are stories that the designs allowed, not faults that were seen. Each design's own entry says what became of them.

## Losing data

| Design | Story | Remedy proposed |
| --- | --- | --- |
| Keys | They lie in the roster, "which is never rolled back". But a node keeps only its newest. A thief of the root key overwrites every copy; or adds a secret that the next root's roster lacks, while the writes sealed under it are endorsed | Secrets only ever get appended, and servers keep every wrap that they have seen |
| Catalog | Names exist only in sealed runs, which servers cannot rebuild. The checkpoint after a purge drops the one before, and an endorsement then goes back to that | Nothing goes until 34 have applied the naming |
| Catalog | A run lacks some names. Reads still work, and the export silently omits them | The export checks its count against the public one |
| Catalog | A certified commit has a sealed part that does not open, and no librarian starts again | Public moves decide what is seated |
| Sealing | Sealing a long document afresh trusts its writer's fingerprint, and keeps no version | Keep the version. Let the librarian reseal short ones itself |

## Wrong or stale answers

| Design | Story | Remedy proposed |
| --- | --- | --- |
| Keys | One stolen librarian hands out a false naming key, and every read ends in a verified "not found" | The tenant's or the servers' signature covers a check of the keys |
| Look-up | One wrong fence on a device leads it to a sound bucket without the name | A bucket's hashed bytes carry its own bounds |
| Look-up | A text's tag was its document's with one bit flipped, so `a.txt.txt` was `a` | Every tag is a hash of its whole name |
| Catalog, search | A device whose keys lag opens the older parts and skips the newest | What is wanted and does not open is an error |

## Showing what was read

| Design | Story | Remedy proposed |
| --- | --- | --- |
| Outline | A table that servers change in place fails only for buckets that a writer has touched | Answer at the named snapshot, or refuse |
| Outline | A key that is fetched after a failure names the collection | Only a public count starts a refresh |
| Catalog | `ls` fetches every blob, but at its consumer's pace, and so dwells on its own collection | Spool all of them before opening any. That also saves a long export from losing its blobs |
| Search | The second round leaves when ranking ends, or after a pause that doubles with it | Set the pause beforehand, from a worst case |
| Look-up | Twelve results and ten hints, so opening some shows a look-up | Locate all |

## Reading or writing without leave

| Design | Story | Remedy proposed |
| --- | --- | --- |
| Outline | No context is unique: a commit that loses the register is staged, and its number used again. A nonce from the context repeats | A synthetic nonce, from the plain text |
| Sealing | `put` of an export ignores fields that it does not know, so restoring a backup publishes every collection | A folder for each collection, by its name |
| Keys | One stolen librarian signs a writer's ticket, or tells a member that collection A has everybody's number | Tickets are for reading. The check covers titles |
| Sealing, search | A queued write, or an indexer with old keys, seals under a generation that a removed member has | Only the parent snapshot's generation is taken |
| Look-up, search | A purged name lives on as a fence, and its title in the index's records | Fences are prefixes. A purge rebuilds the index |

## What the exercise showed

- **Three seams** had two designs solving one problem in two ways: a manifest's short form for devices, where a search's hints come from, and whether a commit shows its collection. Each design was sound when read alone.
- The worst findings came from a property that was borrowed and not checked: that rosters never go back, that a context is unique, that an export is read only by the new importer.
- A roster that holds all members passes its limit of 2 MiB, after which nobody can be revoked. Limits belong in a review of security.
