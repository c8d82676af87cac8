# Bug 2255: a library founded from an export let purged bytes back in

**Fixed.** Found by a review made within the project. It is what [bug 1054](bug-1054-a-sync-undid-a-purge.md) had left. A `sync` of a renamed folder published a purged memo again.

**Cause.** The mark of the bytes was a hash under a key of the old library's, which the new one does not have.

**Fix.** The mark is now one block of AES-256 under a key of the staff's: 12 bytes of a plain hash of the bytes and their collection, and 4 zeros. An export turns each mark back, and founding makes it anew.
The collection is in the hash, so a writer learns only what was purged from a collection that she writes to.

| Considered | Why not |
| --- | --- |
| Export the marks with their key | Whoever has an export could test guesses against the old library's later purges, and each founding would add a key |
| Put the plain hash into the log | Every reader of the log would need a new kind of item, and a lost page would lose it |
| A plain hash as the mark | Servers and readers see marks, and could confirm a guessed memo |

Two relatives came to light. A long PDF that moved brought back its purged text, which is now known by its bytes too. And with the marks of bytes there before those of names, a purged name was reported as another name's bytes: names are now asked about first.

**Tests.** `a_purged_document_comes_back_only_by_itself_even_in_a_library_that_was_founded_from_an_export`, now through two exports, and that of `keyring/traces.rs`.

**Cost.** Whoever has an export's `history/` can test a guess at a purged document's whole bytes, as an admin could before. Each put of many is checked against two marks, the new and the old kind.

**What is left.** Marks that `ff512f66` made still count in their library, but cannot be turned back, so an export carries only those purges' names. A long document is known only by a library with slots of the same size.
