# Long documents lie in wide rows

A document longer than a slot used to be cut into at most 16 parts, each in an ordinary seat. Every plain retrieval scanned those, a long one
sent 16 sets of queries, and on a slow line it outlived its snapshot (bugs 49 and 244).

## The options

- **One seat for each document, as wide as it is long.** One query serves, and the scan is cheapest. But a lone document of 256 MiB
  is coded beside 23 empty seats, and so comes to 10 GiB.
- **Each document over all 24 seats of its own row.** It costs 1.67 times its size, can be coded chunk by chunk, and is deleted without
  touching another. But a range takes four queries, and the rows cost up to 24 times the multiplications.
- **Both, which is what was built.** Documents of up to 16 slots share rows with others of their size. An import waits briefly for company, and the
  24th lone document merges the others. Longer ones have their own rows.

## How it works

A *stub* in an ordinary seat has the lengths and the digest, so versions, the archive and restoring treat it as any short document. Rows never
change: a commit drops some and adds others. A displaced version keeps a row that no retrieval scans. Pieces stay on disk.

A long retrieval is a plain one and then one set of queries, answered once for each slot of the class. The masks follow from the range's
number, so no two ranges share any. Nothing is decoded before the last has come. A dropped row is still answered from for 20 s and 4.4 s for each of
its ranges. No reader holds or renews that lease, so none can be told by it, and a purge ends it. Ranges have their own queues at relays and servers.

Chunks of an upload are bound to its name, a salt and their hashes, and the signed write has those hashes. Servers shelve 4,096 for ten minutes,
and of those 512 from one writer through one librarian.

When few servers are whole, the missing ranges are fetched with a set of one axis, whatever the plain part had. A server that lacks a wide piece says so
at once. Waiting for it, as a plain query does, would cost that wait for each range.

## Figures

One run of the development build, with 40 servers and one librarian on four cores of a busy machine. Each document was noise that filled its class, and was put alone.

| Class | Document | The librarian sent | A reader sent | And received |
| --- | --- | --- | --- | --- |
| 4 | 1 MiB | 10.8 MB | 16 KB | 1.33 MB |
| 16 | 4 MiB | 10.8 MB | 19 KB | 4.49 MB |
| 64 | 16 MiB | 31.9 MB | 27 KB | 17.1 MB |
| 256 | 64 MiB | 116 MB | 64 KB | 67.7 MB |
| 1,024 | 256 MiB | 455 MB | 203 KB | 271 MB |

The library had about 100 other documents. The last was read exactly in 11 and 14 s and 540 MB of memory, with six servers paused and writes going on.
An import of 96 documents of 0.3 to 1 MB sent 2.44 times their size, and 4.40 times with three librarians, which pass each write on to the others.

A put of 256 MiB takes 603 MiB of memory, since the file and its ciphertext are both held, and a get 541 MiB.

`bench/long` has 144 full documents, and then adds 96 of 4 MiB. These are three runs of each program in turn, of 12 reads a line, on four cores that other work shared.
4d0bcc67 was a release build and the other was not. The times are the 40 servers' milliseconds of processor for each read, and are noisy.

| Read | 4d0bcc67 | Wide rows |
| --- | --- | --- |
| Plain, before | 35, 40, 35 | 50, 50, 36 |
| Plain, after | 107, 59, 76 | 43, 37, 17 |
| Of 16 slots, before | 188, 204, 227 | 185, 203, 203 |
| Of 16 slots, after | 397, 443, 412 | 470, 392, 405 |
| The same, 12 more, over the line | 469, 506, 680 | 439, 392, 290 |
| Sent for one of those | 141 KB | 18 KB |
| The whole `get`, and setting up a line of 100/20 Mbit/s and 20 ms | 1.06, 1.06, 0.95 s | 1.10, 1.06, 1.03 s |

So plain reads no longer pay for long documents, and a long read sends an eighth. But at this size it is no quicker. The aim was 1.5 scans of its rows, and
they add 90 to 290 ms where one scan of them cost 19 to 72. The rows were nearly full, with 67 pieces for 64. The first read also loads and hashes them; the rest was not profiled.
The other aim was 1.5 times a plain download, which is 0.34 s.

## What went wrong on the way

- Without a relay, ranges went two at a time and the first alone, for fear of slow lines. That is nine rounds, and with six servers out and connections being reset
  it took 3.2 s. Eight at a time took at most 2.4 s in 30 reads, and a line of 2 Mbit/s still carries each range once.
- A relay dropped the set with the last range, which could overtake the others. It counts them now.
- An import knew a long document by its several stripes, so with one it made a purged text anew (bug 581 again). An export now says `long`.
- A throttled range ended its attempt. It is asked for again.

## What it does not do

- The cost of a range grows with the own rows of its class, and workers do not scan them. Class 64 in a library of ten million is out of reach.
- Deleting from a shared row of class 16, or merging one, sends up to 168 MB inside one commit.
- A long PDF's text is still an entry of its own, which is written and removed with the PDF.
