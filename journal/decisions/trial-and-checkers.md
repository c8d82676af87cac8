# The trial and its checkers

> **Superseded in part.** The checkers described here [excused too much, and were tightened](../measurements/checking-the-checkers.md).

The problem: show that promises 2, 3 and 4 hold under load and faults, with a tool that is also the benchmark. It must
raise no false alarm, must be seen to catch real bugs, and must take little processor, because on one machine whatever it takes
is taken from the library. How to use it is in [docs/trial.md](../../docs/trial.md). Figures are from a 32-thread Xeon
(16 cores) that was busy with builds throughout.

## Record now, judge later

During a run a retrieval costs the checker one BLAKE3 hash. Generated documents are made again from their recipe after
the clock stops, and their hashes go into the history. Comparing on the spot would have needed the library in the
generator's memory, and cannot judge a read that overtakes its write's acknowledgment or a write from another machine.
Taking the expected hash from the catalog would have been taking the library's word. `testing/history` depends on no
other crate of ours, for the same reason.

A history is about 200 bytes an operation. Judging a made-up one of 1.8 million operations in 8 parts (6,000/s for
5 minutes, 353 MB) took 4.2 s on one core.

## Two independent views of order

Reads and receipts carry snapshot numbers, so most checks are direct: replay each name's writes by snapshot, and compare
snapshots with times. They name the operation at fault. But they believe the numbers, so Porcupine (`porcupine-rs`) also
searches for a legal order from times and values alone.

That search is exponential in overlapping reads, and Zipf traffic sends 9% of all reads to one name. Given every read, it
had not decided 1,000 overlapping ones when its 10 s ran out. Of the reads that saw one write, only the first to return
and the last to begin constrain the order; given just those, the same case takes under 10 ms. Dropping reads can never
make a good history look bad. The cost of the crate: it pulls in `criterion` as an ordinary dependency.

With replicas linearizability is skipped, and the output says so. A head that is still being published can be seen in
one cell and then not in another, which no promise forbids.

## When a refusal is a violation

A fault takes time to bite, and a node to come back. So there are two sets of down times: *maybe* down excuses a refusal,
and *surely* down demands one. The tests go further, and require no failed retrieval at all where the checker would
excuse some, as while an outage moves.

A missed deadline is ambiguous: it is what overload looks like, and also what a stall behind a paused server looks like.
Always excusing it would let the commonest bug pass; never excusing it would fail every overload run. It is excused
only while all nodes are up or load is being shed.

The first version excused reads while every relay was down. Readers turned out to fall back on the servers, so it no
longer does. It also held writes to the 5 s limit while their librarian was down; but a writer then waits up to 12 s on
purpose, to learn the outcome, and the limit was narrowed to outages of servers (b0353cd). A review found that too wide:
any librarian's outage excused any write, for any time. Now only a write that may have been in doubt is excused (a refused
one never was), and for 17 s: the 12, and 5 for its last try.

## Libraries that others write to

A second run on one library, or one part of a shared load, reads bytes that its own history does not explain. Calling
that a violation would be false, and ignoring all mismatches would check nothing. Other writers show as snapshots that the
recorded writes cannot have made. Only then are *unknown* bytes excused, and counted; bytes that the history knows to be
replaced or refused are still violations. With all the histories the check is exact again.

## Cutting a node off

| Option | Why not |
| --- | --- |
| A proxy in front of each node | Its kernel goes on acknowledging packets, and it adds copies to every byte |
| A blackhole route, or a drop on the way out | The sender gets an error at once, which is a reset in all but name |
| Running `nft` on the machine's own firewall | Needs the program and root, and a killed trial leaves its rules behind |
| nf_tables over our own netlink, in a namespace of our own | Used at first (88e7430), since it needs no program. But its 180 lines of kernel constants did what two commands do |
| **`nft` and `ip`, in a namespace of our own** | Chosen: 65 lines, drops on arrival, and dies with the last process |

The first three were ruled out by reasoning, not built. The chosen one was seen to work as root and as `nobody`: a
connection times out while cut, and succeeds once healed.

## Can the checkers fail?

Each has a hand-made bad history beside a nearly identical good one. On real processes, with a bug planted in [a copy of the source](../measurements/checking-the-checkers.md):

| Planted | Must be caught as |
| --- | --- |
| The librarian acknowledges 300 ms before it publishes | `visibility` |
| A reader keeps its first pin | `visibility`, `linearizable` |
| Servers answer from their oldest snapshot, and the reader does not verify | `exact_bytes` |
| Every server damages its answers | `completion` |

## What the trials found

The 19 tests on real processes passed at their first run, which was not expected; also confined to two threads of the
busy machine (352 s in all).

Ten runs of 45 s under faults drawn at random (500 documents, 60 reads and 20 writes a second, 2 relays, 2 librarians;
some direct, sliced or replicated) broke no promise. Five kept to 6 servers at a time and refused nothing; five failed
up to all 40, and librarians too. Nor did anything fail when an outage moved three times, each after 24 s of uploads
(4,000 full documents, 50 reads and 15 writes a second); the longest read took 1.15 s.

**Overload on a starved machine is not solved.** Other work held the load average at 100 to 190 in these runs, so
they show what can go wrong and not how fast the library is.

- 900/s on 8 threads, 2,000 full documents: 104 of 8,888 reads were answered, and 1,242 refusals broke `completion`.
  Starved nodes fell silent, and readers left the relay for the servers, where nothing admits them. The generator
  itself ran 4 s late. The checker was left as it is.
- 700/s for 10 s, 4,000 full documents:

| Reader | Writes/s | Connections | Answered/s | Slowest refusal | Violations |
| --- | --- | --- | --- | --- | --- |
| Before 353d312, twice | 10 | 4 | 225, 63 | 13.4 s, 17.7 s | 0, 178 |
| With it, twice | 10 | 4 | 173, 244 | 13.4 s, 13.4 s | 0, 0 |
| At 353d312 | 10 | 4 | 276 | 10.6 s | 0 |
| At 353d312 | 10 | 32 | 261 | 3.3 s | 0 |
| At 353d312 | 0 | 4 | 400 | 1.9 s | 0 |

The first guess was that retrievals queued behind each other: those that share a catalog each fetched only their own head's manifests, one after
another. That was real (20 round trips where 2 do) and 353d312 mends it, but the slow refusals stayed. The last two rows
point elsewhere: manifests wait behind other clients' folds on a shared connection, and the time spent fetching them
does not count against the deadline. That is inferred, not traced. A reader with a connection to itself has no such
queue, so measure overload with `--readers 32` as well. Since `ac07eb6` a short catch-up counts against the deadline, and
readers stay with a relay that is only overloaded.
