# A device looks names up, and holds none

Every device held 8 bytes for each name, and was sent every manifest. At 2 million documents a new one fetched 19 MB before its first read, and at ten million it would have
been 95 MB. An import of 1,000 documents a second would have sent each open page all of their names. The targets were a first document after 3 MB and 3 s at 25/10 Mbit/s and 30 ms,
and 2 KB a second for following. [The manual](../../docs/look-ups.md) says how it works now.

## Where the names lie

Only the last of these was built. The figures for the others are worked out, and not measured.

| Option | Why not |
| --- | --- |
| Hashed blocks in levels, stored like the index of the text | A look-up reads a block of each level, and merging sends hundreds of MB through commits. Names since the last merge must be on every device, or a document could not be read when it is acknowledged: 12 KB a second in an import. |
| A hashed table that servers derive from the manifests | Nothing on the wire, and current at every snapshot. But it must be rehashed as it grows, and any writer can grind names into one bucket, which needs a rule for refusing them. |
| **Sorted buckets that split, derived likewise** | Neither. It costs a device a fence for each bucket. Buckets never merge. |

A bucket needs a proof, and every commit changes the top of every proof. Digests of the directory's stripes on the device would cost 30 KB a second in an import. Proofs coded into the buckets would have each server recode
10 MB at each commit. But a proof that lists all 24 leaves is the same in every seat of its stripe, and a constant codes to itself. So servers sum the plain hashes, straight from the tree.

The attack on the design, made within the project before it was built, changed these things:

- A bucket carries its own bounds. Otherwise one wrong fence would have led to a sound bucket without the name, and so to a verified "not found".
- A fence is the roundest number between two keys. The first plan used a real key, which every device would have kept after a purge.
- The first plan gave a PDF's text its document's key with one bit flipped, to share a bucket. Then `a.txt.txt` is `a`. A look-up now simply fetches two buckets.
- A piece that is only ever patched would keep a flipped bit for ever, so each commit recodes one stripe. Recoding all that change would cost 120 MB for a commit of 1,000 names.

Two of its remedies were not taken. Servers do not check the root at staging: a second librarian does, and a lone one's thief can already delete everything. And a slot that verifies but lacks the record is "not found", as it always was, since an absent name can share a short key.

## What a newcomer starts from

At ten million, checkpoints are 20 MB of manifests apart, of which the fronts can be 9 MB. More checkpoints would have every server write 120 MB every few minutes. So servers keep the thin index in memory, and every 256 commits
the librarian names its hash as an *outset*. That reuses the blobs, the relays' cache and the catch-up, and stores nothing.

250,000 blocks of the text's index would have been 2 MB of keys. A generation's blocks now have consecutive keys, so a stripe of them is one run of 12 bytes.

## Hints

The first design put a slot into each record of the text's index, with its snapshot. That index can be days old, and a hint may be used only if *no* move since is unknown, so at ten writes a second none would ever have counted.
Instead a search ends by looking all its results up, and fronts list moves while there are few. New names are no moves, so an import voids nothing, unless something was deleted since the search.

## Following

The guess was that fronts would be small enough. They were for an import, whose commits are few and large. But ten single writes a second made eight commits a second, and Chromium received **3,483 bytes a second**, of which 802 are
the cost of asking twice a second. Leaving out all that is derivable would still leave four hashes a commit, or about 2,100. So such writes now get two commits a second, which gave **1,554**. They wait up to half a second longer,
on top of the second that settling takes. Provisional writes, imports and small libraries are not held.

## Measured

By `bench/look-ups`, at 25/10 Mbit/s and 30 ms ([all figures](../../bench/results/look-ups.csv)). The documents are tiny: real ones would add about 0.5 MB of stripes' digests at ten million, and a longer scan.
The programs were the tests' build, and 42 nodes and Chromium shared four cores (two at 400,000) of a machine with a load of over 100. So the bytes hold, and the times are only upper bounds. Each cell is the range over
an idle library, ten writes a second, and an import, which was not measured at 400,000.

| Documents | First document: MB | Command, s | Chromium, s | Following, bytes/s | By name, ms | By hint, ms | The reader's process, MB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 400,000 (small) | 3.5 to 3.7 | 1.4 to 1.6 | 1.9 to 2.3 | 802 to 5,756 | 299 to 420 | 203 to 340 | 101 to 133 |
| 2 million | 0.34 to 0.43 | 0.4 to 0.9, worst 1.0 | 0.7 to 1.0 | 802 to 1,749 | 293 to 518 | 202 to 334 | 72 to 89 |
| 10 million | 0.53 to 0.64 | 0.8 to 1.4, worst 2.5 | 0.8 to 1.3 | 802 to 1,838 | 459 to 908 | 270 to 779 | 79 to 88 |

A small library still follows by whole manifests, and so misses both targets for bytes. An import of 50 MB a second and a following indexer were not measured, and would add to the fronts.
Three earlier runs ended at Chromium: one at ten million timed out on two cores, and at 2 million the browser once crashed and once failed with an error that was not kept.

## What went wrong

The Rust reader passed the simulation and the wiretap while every read in a page panicked: that half took the width of its keystreams from a retrieval's first set of queries, which had become the look-up. The test in Node found it at its first run.

The wiretap first aimed its damage at the second bucket of a look-up, whose seat is a matter of chance. It was silent, and meant nothing. The planted leak showed that.
