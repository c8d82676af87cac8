# Provable history: a Merkle tree in each manifest, and one mark on each device

## The problem, and how we knew

A library can go back to a backup. A device that had read or written a correction must then say so, and never return the replaced version. Two scripts on real processes showed it doing just that, with exit code 0:
after 33 starts of the librarian, and after the librarian was replaced ([bug 493](../bugs/bug-493-a-fork-behind-the-oldest-manifest.md)).

The device did not know whether one snapshot descends from another. It guessed, from a list of the last 32 *terms* in each manifest. A thief could forge that list, so each revocation made every device forget it.
Around the guess grew seven files (`head`, `shown`, `replaced`, `contradicted`, `term`, `term-contradicted`, `catalog-since`), a lock on the folder, and five places that could each call a fork. A review sorted 31 of 264 bugs under this.
Bug 493's own entry named the cure, a tree over all snapshots, and declined it as too much work. That was the wrong guess: the tree and its keeping are under 400 lines.

## What we built

- Each manifest begins with the root of the tree of RFC 9162 over all earlier manifests' hashes ([`history.rs`](../../crates/protocol/src/catalog/history.rs)).
- Servers check that root, keep the leaves for good, heal them, and prove from them ([`tiles.rs`](../../crates/server/src/tiles.rs)).
- A device keeps a *mark*. Reads, listings, news, writes and settling all pass `Marks::compare` ([`marks.rs`](../../crates/client/src/network/marks.rs)). Nothing else calls a fork.
- Only an epoch that the tenant has signed lets a mark go, and only after `accept-loss`.
- Every reader remembers by default, and answers nothing if it cannot.

## The choices

| Question | Chosen | Instead | Why |
| --- | --- | --- | --- |
| What a proof leads to | The snapshot's id, which is now the hash of the root and of the manifest's own hash | The root inside the manifest | That needs the manifest, of up to 2 MB, beside each proof. This needs 32 bytes more |
| What a checkpoint holds | The roots of full tiles of 1,024 leaves, and the leaves since | Only the peaks | With peaks, a copied tile cannot be checked alone, the last tile needs a file that changes, and a proof needs a second level of tiles. The price is 1 MB in a checkpoint's summary at 30 million commits, and 32 KB at most for the rest |
| When servers check the root | On applying, and on staging if they have the parent | Always on staging | A server that is one commit behind cannot tell. With 6 down, its refusal would stop writes |
| How processes share the mark | A key for each version: put, look again, remove what is proved earlier | A lock, or compare-and-swap | We first wrote the store with a swap. In IndexedDB that is a read and a write in one transaction, which is how a frozen tab stops the others ([bug 744](../bugs/bug-744-a-frozen-tab-holds-the-store.md)) |
| News | Held to the mark, without moving it | Moving it | Nothing is shown at that head, and one librarian's signature is all that vouches for it. It would also cost a sync twice a second |
| A write whose proof does not come | Stored as a second mark | Refused, or forgotten | The write has happened. The next read proves both, or reports the fork |
| The page under `open` | One more process on the same store | The command reading heads out of the page's calls | That took `shown`, a header, and a queue, and still lost a head ([bug 621](../bugs/bug-621-a-page-forgot-what-the-device-had-seen.md)) |
| The tree's code | Ours, about 200 lines | A crate | It must prove from tiles and a checkpoint, not from all leaves in memory. A test holds it to the RFC's definition, and the Python vectors compute it again |

## What failed

**Proving before the query cost a round trip.** A `get` from a device that had been long away took 5 where it had taken 4, and the simulation's test of that said so. The proof and the sync now run beside the query, as a following
reader's pin does, and the reply is used only if they pass. The index is caught up first, so its manifests usually are the proof, and nothing is asked. A listing is still proved first, since it is shown as soon as it is there.

**A forged head became the mark at once,** for the same reason: a device with no mark had nothing to prove. A retrieval now needs the head's manifests before it stores it.

**We meant to drop `settling_ms = 0` altogether.** Libraries with too few servers to settle need it, and most tests run on those. So a real library's 0 is read as 1,000, and the guide no longer claims that readers never differ at 0.

## The review

A review made within the project attacked the design on paper, before it was built.

| Finding | Answer |
| --- | --- |
| If the mark moves after the answer, the next request for a proof shows how decoding went | It moves in the network half. A wiretap test holds that, and catches a planted reader that keeps its mark only if it found the document |
| "The stored mark is higher, so all is well" forgets a fork between two tabs | The stored marks are read again after ours is put, and each is proved |
| A catalog that news has led astray would call a fork for ever | The catalog is a cache, and is fetched again. So a device whose marks were deleted is now a new one, though its catalog is left |
| A proof means nothing under a root that a thief has made up | Servers apply no such manifest, so nobody can read at it. Leaves, nodes and ids are hashed apart, and the two numbers alone decide a path's shape |
| A relay can fake a fork | Only a valid path to another leaf is one. Anything else is that route's failure |
| A provisional write can be lost, and the batch settled by number | Its head is a mark, and the settling head is proved against it. A mark that cannot be stored makes the outcome unknown |
| Another tab's memory undoes an accepted loss | There is no second copy. The reported mark is replaced by a freshly pinned head, and never by nothing |
| Asking shows a relay when the device last read | It asks only if the manifests do not tell. The threat model has the rest |
| A swap on files needs a lock | There is none. A folder is listed until two listings agree, since one can miss both a file and its successor |
| Proofs could hash the whole history | Each hashes at most two tiles |

## What it costs

A manifest is 32 bytes longer, and has no terms, which took 6 to 14 bytes each. `cargo run --example history` in `crates/protocol` gave these, in one run of an optimized debug build on a busy machine, with the tiles in memory:

| Commits | For each commit | In a checkpoint | A proof, at most | To make it | To check it |
| ---: | ---: | ---: | ---: | ---: | ---: |
| 1,000 | 2.5 µs | 32 KB | 385 bytes | 8 µs | 2.0 µs |
| 100,000 | 3.5 µs | 25 KB | 609 bytes | 187 µs | 3.4 µs |
| 3,000,000 | 4.3 µs | 116 KB | 769 bytes | 169 µs | 4.0 µs |

A `get` takes the 4 round trips that it took, from any distance, as the simulation counts them. A listing takes one more when the library has moved on and the index has not passed that way, and so does a write after others have written.
A device syncs a file and its folder for each new mark, where it synced its head and also each new term. We did not time that on a quiet disk.
Its catalog's changes are now a file for each update, up to 4,096, in place of one that grew.

## What is left

- Heads are not [certified](certified-heads.md). A listing needs no server to have applied its snapshot, so a thief of a librarian's key, with one server, can show a device a list under a forged root. After the revocation that device reports a loss.
- A server that starts from a checkpoint takes the history in it on the librarian's word. A thief who could make all servers do so could hide a rollback, but could also just write the old bytes.
- If every server has lost a tile, devices whose marks lie in it are refused for good.
- Tiles of a history that was given up stay on the disks, at 32 KB each.
