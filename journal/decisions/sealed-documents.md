# Sealed documents

## The problem

Any operator could read every document. Before anything was changed, a test was written that plants names, details, phrases and a writer's name, records every message
to a server or relay, decodes every set of pieces, and expands every zstd frame ([`secrecy.rs`](../../testing/simulation/src/secrecy.rs)). It found all of them, and the plain hashes
of names and of long documents. It now finds none. [Keys live in the roster](keys-in-the-roster.md) has the keys.

## Who seals

| Option | Why not |
| --- | --- |
| The writer | The librarian must compress afresh, or a writer could mark a document by its time to expand. A write that waits could be under a generation that has since ended |
| The commit | It would add to the one task that all writes wait for |
| **The librarian, as the write arrives** | It needs one rule: both librarians must have the same generation, and a queued write goes back when the keys change |

The whole body of a record is sealed, its plain length too. That length and the compressed one together would name a public filing far more surely than one does.
The seal takes 32 bytes, which is 0.64% of a stored text of 5 KB. A full slot's answer had 308 bytes to spare, so it is no wider, and a library of full slots scans exactly as much as before.
Padding was left out: in steps of 128 bytes it would cost 1.3% more, and hide little.

## Long documents

| Option | Why not |
| --- | --- |
| An AEAD for each range | A range would hold less than a slot, so a document of exactly 4 or 16 slots would move up a class |
| The librarian encrypts the chunks | The writer works out the chunks' labels, so that no librarian can code them wrongly. It would need the key, which would fix the generation at the start of a long upload |
| **A stream cipher under the document's own key, which lies in its sealed stub** | The stub's digest already covered every byte. It now covers the cipher text |

A long document used to outlive the loss of its stub's stripe, because the catalog had all that the stub said. With a key in the stub that would have ended, so a wide row has a copy of each sealed stub, 128 bytes.

The librarian no longer sees a chunked document, so "is this the same one?" goes by a fingerprint that the writer gives. That was first thought harmless. A review made within the project showed that a writer could
store a forgery under the true fingerprint, after which uploads of the true file would be left out as unchanged. So an upload in chunks is now always stored.

## Hashes that confirmed a guess

The name's hash was known. Three more were found by reading: the log's hash in each manifest was of a plain page, a stub's digest was of plain ranges, and a chunk's label was a hash of the name and of a salt that servers were shown.
A write's listed id was suspected wrongly: it covers a random id that only librarians see.

Admins note down where the log ends, and that must survive an export, which brings new keys. So manifests chain the sealed pages, and the admin's device chains the opened ones.

## The reader

Names were hashed before the first message, so that their length could not show. But a new member gets the key during that very retrieval. So the hash moved to the aim, and is made up to 1,024 bytes.
A stranger hashes under a key that nobody has, and fetches as for a missing name. Refusing at once would have shown membership.
No cipher is run over a record that is not there. As for expanding, the fixed pause hides that.

| Stored bytes | Sealing, at the librarian | Opening, at the reader |
| --- | --- | --- |
| 5,000 | 0.017 ms | 0.009 ms |
| 256 KiB | 0.38 ms | 0.33 ms |
| 4 MiB | 4.6 ms | 3.7 ms |
| 64 MiB | 128 ms | 71 ms |

These are the worst of three medians from the example `records`, in the dev profile, on one core of a busy machine. A tag takes 2 µs. The aim was 2 ms a read, which the work meets up to about 8 slots.
The pause already allowed 5 ms a slot, and was not lengthened. In WebAssembly a slot takes 1.3 ms, but 8 to 12 ms the first time, so the page runs the cipher when it starts.

## Searching two collections

Merging two searches' pages would have needed cursors and near misses to agree. One listing is laid among the other instead, sharing its unchanged pages, and the search by name is as it was.
The price is that of two documents with one name only the collection's is found.

The page's chooser was to reload the page. A sign-in lives in memory alone, so it changes the listing in place. An upload is tied to the collection that was chosen when it was asked for.
The page still opens a listing in the worker that sends. Moving that to the worker that searches would end the timing leak in docs/known-issues.md.

## Sealing afresh

The first design had the admin download each document and put it again if unchanged. For short ones the commit now opens and seals whatever the name holds, in place: nothing is sent, no version is kept,
and there is no newer write to overwrite. A long one needs a new key, since every member has seen its stub, so it is sent again, and refused if the name was written meanwhile.

## Exports

One more field in `index.jsonl` would have let the documented `put backup/documents` publish every privileged brief. Each collection has a folder and an index of its own.
