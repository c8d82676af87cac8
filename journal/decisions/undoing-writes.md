# Undoing writes

**The problem.** In a review of `8ac5056`, one writer deleted 6,240 documents in 3.6 s, and their pieces were gone 11 s later. Nothing said who had done it.
We needed earlier versions that a writer cannot destroy, and a log. But every query scans all that lies in the shard, and every open reader fetches every manifest.
[The guide](../../docs/undoing.md) says what was built, and [the protocol](../../docs/protocol.md#the-archive) has the formats.

## Where the versions lie

| Option | For each replacement of a full document | Why not |
| --- | --- | --- |
| Keep old snapshots' stripes for longer | Two whole stripes: 525 KB on each server (worked out, never built) | It stores 48 documents to keep one. |
| Seat each version as a hidden document | 11 KB more shard, in memory and in every scan, and 9 bytes more in every reader's index | A writer could slow every read, for 30 days. At 10 writes a second the full library's scan doubles in 11 hours (extrapolated). |
| Have the tenant run a follower that copies versions | Nothing on the servers (never built) | Servers keep a replaced stripe for 8 s. A follower that is down or outrun loses just what a thief deletes. |
| **Volumes:** code them as stripes are, and keep the pieces on disk alone | 11 KB of disk on each server | Chosen. A version is on 34 disks in the very commit that displaces it, and is repaired and scrubbed as a stripe is. |

[`bench/archive`](../../bench/archive) ran 600 replacements in a minute, beside 20 reads a second, on 1,200 full documents ([data](../../bench/results/archive.csv)). The build was the dev profile just before `80c1bda`, with
the same product code for the archive. All 42 nodes shared 8 cores of an EPYC whose load was 50 to 100, so **trust the bytes and not the times.** Seating was not built: a second put beside each replacement stands for it.

| Measured; two runs, but one for seating | Log alone | Volumes | Seated |
| --- | --- | --- | --- |
| Shard after the minute, from 13.2 MB | 13.2 MB | 13.2 MB | 19.8 MB |
| Volumes on each server | 8 KB | 6.6 MB in 43 files | 8 KB |
| Written by each server for a replacement | 279, 286 KB | 311, 313 KB | 410 KB |
| News for a replacement | 246, 252 bytes | 292, 311 bytes | 294 bytes |
| Of which for the archive | 63, 66 | 112, 122 | 49 |
| All servers' processor time | 125, 152 s | 154, 154 s | 185 s |
| A read's median | 42, 34 ms | 40, 34 ms | 34 ms |
| A read's 99th percentile | 108, 101 ms | 139, 229 ms | 135 ms |

The scan, the index and the listing do not grow at all. **The news does:** by about 60%, from 1.9 to 3.0 KB a second at 10 writes a second. Checkpoints fall due by the bytes of manifests, so
they come as much more often. Most of that is hashes that only nodes use. They could go into a second document that the manifest names by one hash, but servers would then need a
second way to catch up, so we left it. The slowest reads were slower with volumes in both runs. This machine cannot say whether that is real, and it has not been measured at full size.

A commit's own volumes are tiny, and a file for each would mean 1.7 million a day. So each new volume takes in those before it that are under twice its size, up to
half a stripe. That writes a version about three times (32 KB for 11), where topping up one open volume would write it about six times.

## Against a thief

- **Churn.** Nothing makes room by dropping a version. At the tenant's limit, deletions and replacements are refused, and restores are not. So a thief can stop other writers, as they
  always could by filling the servers' memory. A limit for each writer would prevent that, and was not built. A version weighs 64 KB beyond its bytes, which bounds nodes' lists to 3.75 million versions, or 75 MB.
- **Clocks.** By the calendar, one librarian whose clock is a month ahead would erase everything. So the library has an *age*, to which each commit adds what its librarian has
  measured on its monotonic clock since it learned of the commit before. That can only run slow.
- **Purging** strikes the versions off in one commit, and marks their volumes. Whichever librarian is in office then rewrites those, four to a commit, so no purge is too large or is left half done.
  Only admins purge, and admins cannot put.

[`bench/theft`](../../bench/theft) repeats the review's attack on the same busy machine ([data](../../bench/results/theft.csv)): 6,240 documents of mixed sizes were deleted, and one `restore --writer` brought
all of them back, byte for byte, in 37 s. Reading the log took 0.1 s, and a purge 11 s, of which 10 are waiting for servers to let go of old snapshots. The next export fetched one stripe's 23 documents and linked 6,216.

## The log

Entries in manifests would have told every reader who wrote what, and gone with the manifests after four checkpoints. So they lie in volumes too, and a manifest has only their hash. `log` and `restore` read the whole log
into memory, at about 100 bytes an entry. That suits millions of entries, but not a year at 10 a second; the hash chain would allow reading it from the end.

## What went wrong

The age stood nearly still in 2 of the first 100 seeds with admins. With a lifetime of seconds, each of two idle librarians made a commit to mark the time as soon as it saw the other's, and the time that it took
to notice was lost on every turn. Such commits are now at least 2 s apart. The seeds first showed it only as a library that never fell quiet, and a check that versions do expire found the cause.

Four planted bugs must be caught: a purge that leaves versions restorable, one that leaves their bytes, expiry by the calendar, and a deletion left out of the log.
