# The listing as sealed runs

Every manifest had its names and titles in clear, and every server built each checkpoint from them. That had two costs. Any one operator could read the name of a sealed matter.
And a server needed four copies of every row while it built, which is 6 GB at ten million documents. [The formats](../../docs/catalog-formats.md) are described apart.

## Where a commit's names go

| Way | For | Against |
| --- | --- | --- |
| A file of their own, named by hash | A manifest stays small | Staging, repair, scrubbing, purging and the relays' cache would each need to know of it |
| **The back of the manifest, whose hash the front has** | Nothing new can be lost. A front of under 200 bytes proved its snapshot, even with 1,000 names behind it | A front must never pass for a whole manifest |

Only the second was built. The back has each name's tag with its slots in clear, and the names sealed. The index and the directory follow from the tags.

## Who makes a checkpoint

Servers still make the public sections. They cannot make the listing, so it must be sent to all 40, at about 30 bytes a name.

| Way | At ten million, with a checkpoint for every 100,000 changes (calculated) |
| --- | --- |
| One run, written whole | 300 MB to each server each time: 3,000 bytes a change |
| One run, of which only changed blobs are written | The same, unless names arrive in order: 100,000 changes touch every blob |
| **A few runs, each over 8 times the size of the next** | A row is written about ten times in all: 300 bytes a change |

A ratio of 4 would write less, but a device downloads all runs, and could fetch a third more than it needs. With 8 it is a seventh.
After a purge everything is merged, since an old run may still have the title. The property test requires the result to be, byte for byte, what a new library with those rows would have.

**No server can check a run,** and a run that lacks names would make every later export lack them. So a second librarian makes the same run and signs it. It also asks 34 servers, where it asked 5,
before it signs the manifest that names the checkpoint. An export counts the rows against the manifest's number.

**One rule went.** Servers used to build a named checkpoint again if no disk had it, which happened when a commit waited while all disks were replaced. Now a server fetches the checkpoint when it takes up the staged manifest, as it does the pieces.

**A device mirrors the sealed bytes,** and opens them afterwards. Had the mirror opened them, a missing key would have made it fetch again or fall behind, and either shows.
It cannot merge, so it takes a new checkpoint once the manifests that it has piled up outweigh the old one.

## In memory

A listing was one table and a map of changes, merged at each checkpoint: a pass over everything on the path of commits, with two copies meanwhile. It is now pages of 64 to 128 rows, copied when they change.
That removed merging altogether, and comparing two listings skips the pages that they share. We had planned an embedded store for the librarian, and did not need one.

`export` does use one (`redb`, in a file without a name), since it must remember a file and a hash for each document, and read them in the order of stripes but list them in that of names.
`ls` and `log` first download everything into a scratch file, and then pass over it. A review made within the project showed why they cannot open it as it comes:
the pace of the requests would name the collection, and a slow reader's checkpoint would be removed under it.

## Figures

From `bench/catalog`, on `up --sizes tiny --case-names` with one librarian. Documents have a few words, and names and details are as long as real ones.
Each is one run of the development build, with all 40 servers on 2 to 4 cores of a machine that was overloaded by other work. So trust the memory more than the times.

| | 400,000 | 2 million | 10 million |
| --- | --- | --- | --- |
| A server at rest, with its shard | 48 MB | 77 MB | 232 MB |
| A server at most | 81 MB | 170 MB | 352 MB, with no checkpoint |
| A librarian at rest | 182 MB | 646 MB | 2,932 MB |
| A librarian at most, merging every run | 286 MB | 902 MB | not measured |
| Idle, in % of a core: a server, a librarian | 0.7, 3.0 | 1.5, 3.3 | 0.9, 2.2 |
| From the only librarian's death, by a restart, to a write | 3.7 s | 4.8 s | 21 s |
| `ls` | 0.6 s, 140 MB | 1.4 s, 112 MB | 15 s, 108 MB |
| `purge` | 14 s | 28 s | not measured |
| `export` | 27 s, 228 MB | 124 s, 340 MB | not measured |

Two aims are missed at ten million. A librarian that starts cold takes 21 s, where we wanted 10; a standby has the catalog open already, but its taking over was not timed. And by extrapolation, merging every run
takes a librarian to 4.0 GB or a little more, and a server to 0.6. Forty more copies of the runs did not fit the machine. The logs here had one entry, so they say nothing of `log`.

## What went wrong

For 37 minutes no real library could make a checkpoint, though 130 simulated stories passed. Servers asked the librarian for new blobs with `GetBlob`. A real librarian also relays, and the simulated one does not,
and whoever relays refuses that request from nodes. We guessed wrongly twice: first that 40 servers at once made the librarian seem late, and then that its relay took the request. The refusal had said why all along,
but 40 peers' "not held here" outvoted it. Servers now have a request of their own. The first guess left something useful: each blob goes down a tree of servers, so a librarian sends it once and not 40 times. That gain was not measured by itself.

## What is open

- With one or two librarians, a thief of a key can name a checkpoint that does not open, or seal a commit's names under a generation that will never come. Librarians then stop, rather than take the names for absent and give their seats away.
  Such a thief could always purge everything, but revoking it used to bring writes back.
- Two librarians must compress alike. Builds with different versions of zstd may not, and checkpoints then wait until two agree. Only the librarian's log says so.
- [Some commands](commands-at-ten-million.md#what-is-open) still open the whole listing. `export` and `log` hold something for each kept version, and `log` 80 bytes for each commit. Founding a library from an export holds all its lists.
- A checkpoint still has each server pass over its directory and hash every blob, off the path of commits.
