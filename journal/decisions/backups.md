# A backup without a key

## The problem

The only backup was an export: every document in the clear, with no members, made by somebody who can purge. After 0.5% of the documents had changed it fetched 94% again,
since that many stripes had. [The guide](../../docs/backups.md) says what was built.

## Who holds which key

The library is already sealed, and a chain of hashes leads from the tenant's signature on a roster, through a head, to every record. None of that chain needs a key. So the backup is the library as the servers hold it, with the coding taken off.

| Who | Needs | Why that is enough |
| --- | --- | --- |
| The maker | A credential, and no key | It copies sealed bytes, and verifies them by hashes |
| `--check`, `--keep` | Nothing | The same hashes. They prove that a librarian of a roster which the tenant signed committed these very bytes. They cannot prove that a record opens, or that nobody has put back an older copy of the whole folder |
| A restore | The recovery keys, or an admin's keys | Each night has the roster, which has the secrets in escrow and the members |

| Option | Why not |
| --- | --- |
| `rustic_core` 0.14 as the store | Its maker and its check need the key that opens everything. Of its 167 packages, 66 are not in our lock file at that version |
| `age` 0.13 around an export | The maker sees every document first, and a check without the key sees only cipher text. 133 packages, 60 of them new |
| Comparing versions by the log or by serials | Takes the admins' key. It also finds only *which* documents changed: a server hands out whole pieces, so they would still cost their stripes |
| A retrieval for each changed document | 256 KiB and a scan for a text of 5 KB: over 25% (worked out) |
| A server decodes the stripe and sends the records | The same 94% would travel, only between the operators |
| A document's columns from 24 servers | 24 times its length: 12% (worked out) |

So no cipher and no dependency was added.

## Fetching what changed

Coding is linear. If one seat has changed in some columns, one server's piece of those columns gives the change. [`changes.rs`](../../crates/backup/src/changes.rs) finds the columns and the seats by another server's hashes, as rsync would, and the stripe's digest decides.

The first version fetched 5.6 to 10.7%. The wrong guess was that documents stay in place: a longer replacement closes gaps, which moved 3 to 7 times as many bytes as were new. Those long runs overlap, and a band with three changed seats took all 24 servers.
A sample of the bands now shows each shift, and larger guesses are tried among the seats that are known to have changed. The two were measured only together.

Three seats that all shifted over the same columns still had all servers asked for the whole sample: 423 KB for 744 KB that moved, in one stripe made for it. The test of that had been cut to two seats so as to pass.
Now all servers are first asked for a sixteenth of the sample, which shows the seats. The test has two to five seats under the same bound, a quarter of what moved: three take 132 to 157 KB, and five 235 KB of 1,294.

## Measurements

`bench/backup`, with `--sizes texts`, on a test build. It replaces 0.5% of the documents on each of three days. Percentages are of the first night's bytes, and fetched bytes are all that the connections received.

| Servers, documents | First night | Fetched, first version | Fetched | Added | Peak memory |
| --- | --- | --- | --- | --- | --- |
| 40, 10,000 | 50 MB | | 2.2, 3.1, 1.8% | 1.2, 1.7, 1.0% | 123 to 140 MiB |
| 40, 20,000 | 98 MB | 6.2, 10.7, 8.0% | 1.7, 2.5, 2.5% | 1.1, 1.6, 1.0% | 153 to 166 MiB |
| 40, 100,000 | 487 MB | | 1.9, 2.2, 2.7% | 1.0, 1.5, 1.1% | 169 to 184 MiB |
| 10, 20,000 | 95 MB | 2.7, 4.9, 4.8% | 1.6, 1.7, 2.3% | 1.2, 1.2, 1.5% | 59 to 64 MiB |

Ten times the texts thus took about 30% more memory. That was no data, but freed buffers which glibc kept in each thread's heap. One first night each, of a release build on 40 servers and two busy cores:

| glibc's setting | Peak for 10,000 texts | For 100,000 | Processor time for those |
| --- | --- | --- | --- |
| As it comes | 132 MiB | 217 MiB | 3.4 s |
| One heap | 111 MiB | 144 MiB | 2.8 s |
| **Buffers from 128 KiB on stay out of the heaps** | 86 MiB | 93 MiB | 6.5 s |
| Both | 101 MiB | 102 MiB | 6.8 s |

A level peak was worth the page faults: a night is still made at about 110 MB/s. With that, and with the smaller first question to all servers, `bench/backup` gives this on 40 servers:

| Documents | First night | Fetched | Added | Peak memory |
| --- | --- | --- | --- | --- |
| 10,000 texts | 49 MB | 2.0, 2.8, 2.0% | 1.1, 1.7, 1.1% | 95 to 106 MiB |
| 100,000 texts | 487 MB | 1.8, 2.4, 2.1% | 1.0, 1.5, 1.1% | 103 to 109 MiB |
| 2,000 of mixed sizes | 262 MB | 3.1, 1.5, 1.8% | 0.8, 1.3, 1.7% | 86 to 106 MiB |

The least is 1%, since each replacement also leaves a version. A night works on four stripes at a time, and otherwise holds the snapshot's summary: a line for each stripe, long document and version.

## The other questions

| Question | Answer, and why |
| --- | --- |
| A stopped run | Files appear whole, and a night's own comes last. Each run verifies what it finds, so it needs no record of progress, and mends damage by the way. The price is that it reads the whole backup |
| Letting nights go | A stripe's file borrows records from earlier ones. Those that stay are first written anew with what they borrowed, and then the others are removed. A chain of zstd patches was less code, but reading would have slowed with every night |
| A purge | A restore of an earlier night reads the last night's log, and leaves out what that casts doubt on. Letting all earlier nights go at each purge would have been simpler, and would let one purge destroy a month of backups |
| A new epoch or a new library | A new library. Under the old key, the genesis would be sealed under the first generation, which removed members have |
| `doctor` and the metric | The maker tells every node, and each stores the time. A commit would have needed a role that writes |

## What a review found

A review made within the project found these, and each is mended.

| Fault | Cause |
| --- | --- |
| An earlier night gave back a purged document's copy in another collection, if that had been deleted and had expired | Its bytes were held only against the marks of its own collection |
| It gave back the purged text of a PDF that had been moved | A text's moves are logged under its PDF's name |
| It gave back a document that was stored and purged within a stretch that a declared loss gave up | Only the last night was asked. Now the last before each loss is too |
| `--check` passed a long document's file that had no bytes and a right checksum | That stood for a row which does not match its stub, and nothing vouches for it |
| On a full disk `--keep` never let a night go | It began by adding one |

## What is left

- A server reads its whole piece for each request for bands, and some get two or three. So servers do about as much as for an export, apart from sending.
- A new long document in a shared row is fetched with that row, and a volume that grows is fetched again. Libraries with long documents were not measured.
- `--check` hashes every version of every stripe, so its time grows with the nights.
- `export --from` still compares stripes. It has no sealed copy to take differences from.
