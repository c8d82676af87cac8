# How servers heal, and why space stays bounded

> **Superseded in part.** A file that a server cannot read is now [set aside and not deleted](one-hostile-party.md), and checkpoints
> fall due [by another rule](catalog.md#round-trips-and-the-log). The rest stands.

## The problem

Servers come back late, empty, or with old or damaged disks, and must never answer from such a state. The hard case is
an outage that moves: an upload lands on 34 servers, the other 6 return, and a different 6 fail. Then 28 hold the upload and 34
must answer, so the 6 have to heal while a query waits.

## One mechanism

There is no procedure for each kind of damage. Every file but the head is named by the hash of its contents and never
changes, so a file that is torn, rotten, another server's or absent is just *missing*. A server compares what the
newest snapshot needs with what it holds, and fetches the difference. An old disk differs a little and a wiped one wholly.

| Part of `crates/server/src` | Does |
| --- | --- |
| `inventory.rs` | What is known and held, the *gaps* between them, and what may be forgotten. No I/O |
| `catch_up.rs` | Learns the newest head from 21 peers before trusting its own, then asks one peer four times a second. Applies manifests, which only notes gaps |
| `repair.rs` | Fills gaps, each piece checked against its manifest |
| `upkeep.rs` | Makes the disk equal the inventory: saves, removes and scrubs |

**State, not replay.** Replaying missed commits would fetch every version of a busy stripe, and take longer the longer a
server was away. Applying manifests first costs only the versions that are still wanted. Replay was not built.

**Queries come first.** A gap waits 400 ms, since its piece is most often on its way from the librarian. Then three are
fetched at a time, at no more than 120 MB/s. A query that needs some marks them urgent: 40 ms, twelve at a time, no pacing.
With more than 512 lacking the server says at once that it is behind, and counts as down.

**A copy before a rebuild.** Rebuilding one piece reads 24. So a server first asks its share's other replicas, and the
librarians, which keep up to 1 GiB of pieces that they could not deliver, until the stripe is rewritten or the server has caught up. That is what
makes the moving outage cheap. It is only a cache: after a librarian's restart, servers rebuild from peers.

**Checkpoints are built, not sent.** A checkpoint is a function of its snapshot. Sending it would put the whole catalog
through the librarian 40 times. Instead, once a 32nd of the names (and at least 128) have changed, the librarian sends only
the hash that it expects, each server builds its own away from the path of commits, and a manifest names it once 34 have.
A server that missed this fetches it from peers.

**The scrub** reads files back past the page cache at 1 MB/s, which is about 70 minutes for a 4 GB shard, and compares
them with memory. Answers come from memory, so a bad file is simply written again. If memory is what fails its hash, the
server stops answering and asks for a restart. Of the two head files and the two checkpoints kept, only the newer is scrubbed.

**A disk that is full or cannot sync** makes the server refuse what it cannot store, so it counts for no commit, and
`status` shows it as blocked, with the error. It keeps trying, and heals without a restart.

## What is forgotten

- A snapshot goes 8 s after the next has come, which is longer than any retrieval. Pieces that no snapshot holds go
  with it, from disk and memory. A delete rewrites the stripe, so the document's bytes leave then. Its *name* stays in
  manifests until four more checkpoints have come. Files are unlinked, not overwritten.
- Staged data goes when another manifest wins its number or its author tries again, never on a timer.
- When more than a sixth of one width's seats are free, the librarian empties a stripe into the others.

## Measured

Release build, every process on one 32-thread Xeon (16 cores) that was shared with builds and tests, at load averages
of 110 to 140. One run each.

| `scripts/measure-recovery rebuild`: 20,000 full documents (5 GB), a shard of 213 MiB | Wiped until ready (target 120 s) |
| --- | --- |
| No other load | 25.8 s |
| Under 10 retrievals a second, none of 601 refused | 30.5 s |

The server reads about the whole library to rebuild its shard, so the time grows with the library: at 100 GB about 14
minutes at its pace, which is also a gigabit link's (extrapolated). These runs beat that pace, which would give 44 s. The likely
reason is that any query, a relay's own too, makes the last 512 of the 834 gaps urgent. Replicas avoid the cost, as a
copy is a 24th of it.

The same 1,000 documents (about 33 MB) were put 60 times over. Figures are for one server, 10 s after a round:

| After round | Pieces | Manifests | Checkpoints | Server's memory | Librarian's memory |
| --- | --- | --- | --- | --- | --- |
| 1 | 1,764 KiB | 57 KiB | 98 KiB | 21 MiB | 78 MiB |
| 10 | 1,764 KiB | 62 KiB | 232 KiB | 33 MiB | 138 MiB |
| 30 | 1,764 KiB | 57 KiB | 236 KiB | 34 MiB | 138 MiB |
| 60 | 1,764 KiB | 57 KiB | 238 KiB | 33 MiB | 151 MiB |

While the rounds ran, pieces reached 24 MiB: the last 8 s of writing come on top of the live library. Checkpoints grow at
first because each holds up to 4,096 receipts, about 80 KB. In the test that makes over 8,000 writes and leaves 115
documents, a newcomer fetched 106 KB.

## What the tests found

Old disks, another server's disk, flipped bits in each kind of file, torn files, a full file system, failing syncs and
clocks 18 years apart all passed at the first run (`testing/trial/tests/recovery`). After healing, six *other* servers are
killed, so that every retrieval needs the healed ones. With the scrub, the removal of files, the syncs or the reader's
stored head taken out, the tests fail.

**When every server is rolled back,** a reader that has seen more refuses, as promised. Its query also carries its head,
which the servers store, so from then on they refuse everyone until newer disks return. That is the safe side, but
there is no command yet to accept the loss and go on from a backup. `status` at first called such servers ready, since they
were only two snapshots behind. A server that can get no manifests for 5 s now says that it is blocked, and why.
