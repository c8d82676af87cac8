# What a retrieval costs apart from the scan

## The problem

With the plane kernel dropped into 88e7430, one 32-core machine that runs everything gained only 24%, and a profile gave
36% of its time to messages, cryptography and the rest. A retrieval is 40 key agreements at each end, 22 signatures to
check, some 75 messages, and megabytes that are masked, encrypted, sent, decrypted and folded.

Every figure here is processor time for one answered retrieval, summed over all processes, with 10 writes a second and
documents that fill their slots. Totals come from `bench/cost`, and their parts from `perf`. There were two machines:

- **The Xeon**: 32 threads with GFNI and 512-bit AES, heavily loaded with other work. Its totals move by 15% between runs.
- **The EPYC**: 32 threads with AVX2 only, running nothing else.

## What was changed

| Change | Commit | Evidence, on the Xeon |
| --- | --- | --- |
| A frame's header leaves with its body. Before, it was a TLS record, a system call and a packet of its own | 9d64687 | One write for each answer, not two |
| A thread's sockets share one read buffer, which stays in the cache. An idle connection no longer holds 112 KB of buffers | 9d64687 | With the next row: the relay's copying fell from 0.79 to 0.46 ms |
| Sums, folds and sealed queries point into their frame | 3692348 | |
| One ephemeral key seals all 40 queries, and a server works out its public key once | 3aadafc | One key derivation is left of some 77, at 8 µs each. The agreements stay, at 25 µs |
| Masks come from the AES-GCM code where that has 512-bit instructions | 3aadafc, 24d1dcb | 3.0 µs for a sum of 44 KB, against 5.4 |
| A server makes only the sums that it is asked for, and the scan writes over a used buffer | 1f7b81d | Zeroing 256 KB for each query had cost 1.3 ms, and making all six sums 1.5. Making those asked for costs up to 1.3 |
| A node with one thread for messages uses the plain scheduler | 2817c5c | See the table below |
| Above 400 pins a second, a relay spaces its rounds up to 20 ms apart rather than 5 | 7548d2c | See the table below. It costs such a relay's readers up to 15 ms |

The first three commits together, against 88e7430 at 300 a second over 500 documents, took all but the scan from 22.4 to
20.2 ms in one pair of runs, and from 19.9 to 17.7 in another. That is about a tenth.

The shared ephemeral key departs from RFC 9180, and [the threat model](../../docs/threat-model.md) says why it is sound. It has a
trap: an operator may copy another's sealing key, and two queries would then meet one keystream. So the share's number goes
into the cipher's key, not merely into the associated data, and a sealer refuses to use a context twice. A key that lasted
longer than one attempt would save the agreements too, but would let servers link a reader's retrievals.

## Variants side by side

The EPYC, 5,000 documents (1.3 GB), 500 a second offered for 10 s, which is more than it can do. Three runs of each in
turn, all on 9067c66 except the first. The last three rows each add one change to mimalloc.

| | Answered a second | All but the scan, ms | MB over loopback | A server's peak, MB |
| --- | --- | --- | --- | --- |
| 88e7430 | 321, 321, 334 | 30.0, 30.4, 29.3 | 3.7 | 143-177 |
| The system's allocator | 375, 377, 386 | 31.1, 31.7, 30.3 | 5.6-6.3 | 218-254 |
| mimalloc (e9e6afd) | 374, 369, 359 | 33.2, 34.1, 35.4 | 6.1-6.9 | 288-313 |
| mimalloc without huge pages | 354, 372, 366 | 36.0, 34.2, 34.2 | 5.7-6.4 | 252-277 |
| TCP's Reno in place of BBR (e9e6afd) | 341, 372, 363 | 35.8, 33.5, 34.5 | 6.1-6.4 | 301-327 |
| Pins 20 ms apart | 376, 388, 429 | 32.8, 32.2, 29.4 | 6.0-6.3 | 296-323 |
| The plain scheduler | 381, 383, 396 | 32.8, 33.1, 31.9 | 6.3-6.5 | 296-313 |

The last two are each worth about 5% here, which is near the noise. An earlier set, at 650 a second over 10,000 documents,
was so overloaded that all seven rows lay between 172 and 220 a second, and it told nothing apart.

## The bytes matter more than any of these

That table shows no gain at all outside the scan, because 6 MB crossed for each retrieval where 88e7430 sent 3.7. On a
machine at its limit the servers' waits differ widely, so the relay kept making do with 32 or 33 of them, which takes up
to 8.4 MB. One megabyte costs about 3 ms on the EPYC: it is masked and unmasked, encrypted and decrypted, folded twice,
and copied eight times or so, two of them by the kernel.

Two settings of the relay's plan were tried: the fewest servers that it asks while at least two more are sound, and how
much longer than the others it waits for a late one. The Xeon, 8,000 documents, 450 a second for 7 s, on 52b1ba4 with
2817c5c and 7548d2c, two runs each:

| Fewest asked | Waits for a late one | Answered a second | All but the scan, ms | MB over loopback | The relay's peak, MB |
| --- | --- | --- | --- | --- | --- |
| 32 | 1.2 times | 356, 408 | 22.2, 20.1 | 4.7, 6.1 | 1,694, 1,780 |
| 34 | 1.2 times | 279, 364 | 20.7, 16.8 | 3.8, 3.5 | 868, 1,027 |
| 34 | 1.5 times | 429, 439 | 16.7, 16.3 | 2.6, 2.4 | 762, 283 |
| 37 | 1.5 times | 420, 446 | 15.9, 16.2 | 2.5, 2.4 | 591, 254 |

## Where the time goes now

In the last row above, the servers take 7.8 ms apart from their scans, the relay 3.3, the reader 4.3 and the librarian
0.65. Profiles on the Xeon divide that roughly so:

| Part | ms | Could it be less? |
| --- | --- | --- |
| Key agreements, at both ends | 2.3 | Tables for the 40 fixed keys take a reader's from 25 to 16 µs each, but cost 43 ms to make. That is more than most readers would ever save |
| Checking signatures | 0.9 at the reader, and up to 0.6 at the relay | A pin of 15 attestations rather than 21 would save a quarter, and spend its slack |
| Reading a query's six lanes back from memory | 1.3, and as much again inside the scan to write them | It is the price of being able to ask for narrower sums later |
| AES, for TLS and masks | 1 | With fewer bytes |
| Copies outside the kernel | 1 | rustls copies twice on the way in, and its unbuffered interface saves no more than it adds on the way out |
| The system: sockets, wake-ups, new pages | 4 to 5 | With fewer bytes, and fewer processes than 42 on one machine |
| The allocator | 1 to 1.5 | mimalloc halved this in the profile, and lost more than that elsewhere |

A write of 256 KiB costs the librarian about 12 ms and the 40 servers about 30 (one profile, at 60 writes a second), which
at 10 a second is under half a core. It was left alone.

## One machine at its limit, before and after

The target was that one 32-core machine which runs everything at 5 GB answers 1.7 times as many retrievals a second as 88e7430.
**It answered about 1.5 times as many, which is a miss.** The target was set on a processor with GFNI, and no quiet one was to be had.

This was measured with `bench/cost` on the EPYC: 20,000 full documents, 10 writes a second, and 30 s at each of three rates. The
versions took turns three times, each on a new library. Every answer was verified against the catalog, and the trial found no violation.
(Each step is a trial of its own, so it cannot also compare a document that an earlier step wrote with what was uploaded.)
[The results](../../bench/results/one-machine-capacity-epyc.csv) have every step.

| | 88e7430 | 4478f71 |
| --- | --- | --- |
| Offered a second | 200, 250, 330 | 250, 340, 460 |
| Answered a second at the best step of each run | 108, 119, 129 | 164, 182, 211 |
| The same at the worst step | 94, 111, 109 | 160, 169, 169 |
| The scan at the best step, ms a retrieval | 233, 214, 197 | 128, 111, 98 |
| All but the scan at that step, ms | 57, 50, 48 | 44, 45, 38 |
| The largest server's peak, in the script's unit of 1,000 KiB | 318, 314, 313 | 383, 375, 383 |

- The three pairs give 1.52, 1.53 and 1.64 times. At the one rate that both were offered, 250, they give 1.67, 1.42 and 1.31.
- Every step was more than the machine could do: each refused over a quarter of its retrievals. So these are rates under overload.
  Either version may answer more when it is offered just what it can do, and that was not measured.
- Under overload the new version keeps readers waiting longer. Its median was 2.8 to 4.0 s, against 1.1 to 1.2 s, wherever fewer than half were refused.
- **The target for memory was missed too.** It allows 1.25 times the shard of 218 MB and 100 MB more, or 372 MB, at 600 a second. The largest server
  reached 357 to 361 MB when 250 were offered, and 384 to 392 MB when 460 were. This machine cannot answer 600 a second, so its queues were full,
  and a server that keeps up may need less.

## Wrong guesses

- **That a better allocator is a free gain.** `malloc` and `free` stood high in the profile, and did shrink. Memory grew by
  a third, and the totals got worse.
- **That GCM is the quicker keystream everywhere.** On the EPYC it costs as much as TLS does, and more than twice what CTR
  does. 3aadafc made that machine slower until 24d1dcb. The `aes` and `ctr` crates, at 6.4 µs, beat neither.
- **That the scan's lock on an answer was slow.** The profile put 1.7 ms on that one instruction, but it was only waiting
  for the copy before it. Copying 256 KB into cold memory took 37 µs with the lock, and 36 without it or with streaming stores.
- **That messages were slow for their number.** They are slow for their bytes.
