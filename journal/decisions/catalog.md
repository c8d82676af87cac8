# The catalog at 400,000 names

Asking a server about a name would give the name away, so every reader holds the catalog. The first one held each name with
its slot, length and hash. A new device fetched 24 to 26 MB of it in 14 round trips, which took about 6 s at 25 Mbit/s, and it
had no titles yet. Half of those bytes were hashes.

Unless a figure says otherwise, it is for 400,000 invented cases (`up --case-names`), measured on one otherwise idle 32-core
EPYC. Their names, such as `Cougrecheski-v-People_1980_No-78-1664.pdf`, average 47 bytes. Surnames follow Zipf's law over a million
words, and each case has a title, a date, a docket number, a court and one to three citations. They are modelled on real cases,
but we had no 400,000 real ones to check them against. [The formats](../../docs/catalog-formats.md) are described apart.

## Binding a document to its snapshot

The reader must verify every decoded byte against the pinned snapshot, at one cost for every document and for a missing name.

| Way | In the catalog | In each seat | Reader verifies in | A write adds |
| --- | --- | --- | --- | --- |
| A hash for each document (`88e7430`) | 12.8 MB | nothing | 164 µs | |
| The stripe's 24 hashes in every seat | 0.53 MB | 804 B | 164 µs | 4 to 8 ms |
| **A path in the stripe's hash tree** (`bd85cd4`) | 0.53 MB | 196 B | 164 µs | 4 to 8 ms |
| The librarian's signature on name, version and bytes | a version for each document, 1 MB or more (estimated) | 100 B | 205 µs | 0.01 ms |

Only the first and the third were built into the system. The times of all four come from
`cargo run --release -p lanternfold-protocol --example binding` at `69c95d7`, with full slots. The bytes in a seat include the name's hash
and the length.

- **The signature is the cheapest to write, and we still turned it down.** A signature proves that a librarian once meant to store
  these bytes, not that the snapshot holds them. So the version must name the very attempt that won the commit, and the catalog must
  carry it for each document. Documents would outlive a revoked librarian's key. A missing name has no signature, so it would need a path
  of its own through the verifying code. And the machines that generate a test library would all need a signing key.
- **The path beats the 24 hashes only in bytes**: 0.07% of a full slot against 0.3%, but 1.2% of a 16 KB text against 5%, and servers
  scan those bytes for every query.
- **The cost falls on writes.** Each seat's path changes with any neighbour, but the whole stripe was coded anew anyway, which takes 8 ms.
  Laying the seats out adds 4 ms, mostly copying. A stripe that is read back from the servers is hashed again, for 4 ms more, and that now
  verifies it for the librarian and for an export. Generating 400,000 full documents costs each machine about 130 more core-seconds
  (extrapolated from those 8 ms), or 16 s on 8 cores.

## What a retrieval needs: no names

We first meant to keep the names and shrink them. But front-coded and compressed they take 4.7 MB. With 1 MB of slots, the stripes'
digests and a log, that passes 6 MB, and a library with longer names would pass it by any amount.

So a retrieval uses an *index*: 8 bytes of the name's hash for each slot, in slot order, and a digest for each stripe. It is 3.7 MB
whatever the names are. The length and the name's whole hash lie in the seat, so a chance match of 8 bytes still ends as "not found".
The librarian refuses a new name whose 8 bytes another has; by chance that is one write in 2 × 10¹³. Six bytes would save 0.8 MB, but one library of
this size in 3,500 would then meet such a refusal, so we kept eight.

This also removed a mechanism. A search by name took longer for some names than for others, so it had to happen before the pin and be
carried through every later change, and a new device had to pin twice. Comparing a hash with all 400,000 takes 0.23 ms for any name, so
it can simply happen after the pin.

## What a search needs

Names, lengths and details form a *listing*, which only listing and searching fetch. These sizes come from the `catalog` example of the
`lanternfold` crate. The variants are edits of one line in `table.rs` or `checkpoint.rs`, and were not committed. So only the row in bold can be
reproduced from the history, and the others rest on this note alone.

| Layout | Sent | Compressing all sections |
| --- | --- | --- |
| A column for each field, zstd level 6 | 14.6 MB | 0.9 s |
| And each name without the start that it shares with the last | 14.2 MB | 0.8 s |
| **And one byte for a word of the details that is also in the name** | **10.3 MB** | 0.6 s |
| The same at level 3, 12 and 19 | 11.1, 9.6 and 8.7 MB | 0.25, 1.7 and 20 s |
| Level 6, with files named by docket number alone | 8.6 MB | 0.5 s |

(These times are from a busy machine.) Of the 10.3 MB, names are 4.7, citations 2.4, courts 1.0, lengths 0.9, dates 0.8 and titles 0.3. A
library whose long file names have nothing to do with its titles would be nearer the second row, and miss the target of 12 MB.

## Round trips, and the log

A newcomer makes six round trips: TCP, TLS, the pin, an outline (the pinned manifest with the list of its checkpoint's blobs), the blobs and
the later manifests side by side, and the query. A test in the simulation counts the last four. TCP's slow start comes on top, and is in the
times below. The relay now completes a page of manifests from the servers, where it used to return only what it had cached.

A checkpoint used to be due when one name in 32 had changed, which with details would be nearly 4 MB of manifests. Now it is due at 2 bytes of log
for each document: 0.8 MB, or 5 minutes at ten writes a second. Servers keep the three logs before the present one, which together are
smaller than an index. A reader who is further behind takes the checkpoint, so none downloads more than a new one. The exception is a bulk import.
Checkpoints are then at least 40 s apart, and logs can pass these sizes until it ends.

## Results

    unshare --net --map-root-user bench/newcomers --changes 4700 --crowds 0 0 1000 0 1000

Slots have 180 bytes, so that the library fits one machine. The link has 25/3 Mbit/s and 30 ms. All runs are in `bench/results/newcomers-*.csv`.

| A new device | Fresh checkpoint (`69c95d7`, 15 devices) | The next nearly due (`e23fe3b`, 5 devices) | That with real slots (extrapolated) | Target |
| --- | --- | --- | --- | --- |
| Receives before its first document | 3.75 MB | 4.50 MB | 4.8 MB | 6 MB |
| Has it after, median and worst | 1.74 and 1.76 s | 2.04 and 2.05 s | 2.2 s | 2.5 s |
| Receives before its first `ls` or `search`, with packet headers | 10.1 MB | 10.9 MB | 11.5 MB | 12 MB |

A device that both reads and searches fetches both parts, 14 to 16 MB in all.

**On one machine, the target for a crowd was missed.** 1,000 new devices in a minute were to raise the other readers' p99 by at most a fifth. All were
served, but:

| Other readers' rate, with 10 writes a second | p99 without them | p99 with them | Change |
| --- | --- | --- | --- |
| 200 a second (`69c95d7`, three runs) | 399, 347, 260 ms | 326, 404, 446 ms | −18%, +17%, +72% |
| 60 a second (`e23fe3b`, two pairs of spells) | 125, 126 ms | 298, 196 ms | +138%, +55% |

This bench is harsher than a real library, in a way that we saw too late. All 40 servers, the relay and the new devices share one machine, which the
scans of 16,667 stripes keep busy: the median wait is 70 ms without any crowd. And each new device makes a retrieval, which the spells without them lack. That is 28% more
load at 60 a second, and would be 3% at 600. On a very busy machine, so only as a hint, a new device's download cost the relay 5 to 7 ms of processor time, while any one
retrieval cost the servers over 500 ms. So we believe that the retrievals did the harm and not the downloads, but we have not shown it. That takes a machine for each
server, or spells with equal numbers of retrievals. The crowd also takes 0.6 Gbit/s of the relays' links, which loopback does not charge for.

It was later measured with a machine for each server (`791c18e`, 400,000 full documents with short names, 600 retrievals a second, one run). There
1,001 new devices in a minute were all served, and moved the others' p99 from 356 to 359 ms, so the target is met where it matters.
See [the peak on forty servers](../measurements/peak-on-forty-servers.md).

## What went wrong

- **Checkpoints hurt readers on one machine.** Building one now takes a server 1.2 s. At `69c95d7` all 40 began at once, and in the spell in which one
  fell due, 183 to 388 of 12,500 retrievals were refused in each of three runs. Since `e23fe3b` the shares begin 0.4 s apart, and do not read back what they
  have just built. In the one such spell since, at the lower rate, nothing was refused, but the p99 was 1.5 s against 0.125 s. That is not solved, and we
  have not measured it with a machine for each server. The next thing to try is to build it once, on the librarian, and let servers copy the 16 MB.
- **We expected leaving out the shared starts of names to matter most**, and it gave 3%. The gain was in not spelling each case's name twice.
- **We once expected opening the catalog to be the cost of a `get`.** But one took 45 to 49 ms of processor time at 400,000 names, and 49 ms at 100. Two thirds
  of it was AWS-LC gathering entropy from the processor's jitter at first use. `.cargo/config.toml` has it seed from the operating system, which gave 15 ms
  (`b72b678`; the first catalog's runs are in `bench/results/reader-*.csv`). A program that uses the client as a library must set that variable in its own build.
