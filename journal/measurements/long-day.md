# A long day

No run had lasted more than 5 minutes. We wanted an hour at 70% of the capacity with 6 down, with everything that a library does in the
background going on, and with no creep in memory, disk or waits.

**In an hour of `7593be9` no answer was wrong and nothing was refused. Waits and the shards' disks stayed level. Memory did not:**
the largest server grew from 167 to 229 MiB. That is the allocator and not a leak, and [it is not mended](#memory-that-the-allocator-keeps).

![An hour of 7593be9](../../docs/images/long-day.png)

## The run

[`bench/long-day`](../../bench/long-day) puts 40 servers, 2 relays, 2 librarians, the indexer and the load on one machine. Ours were rented, with 8 cores
(AMD EPYC, GFNI). The library has 10,000 documents that fill their 256 KiB. All figures here are measured.

- **Load.** It measures the capacity with 6 paused, restarts every node, and offers 70% of that in an open loop, from 200 devices that follow the library. Popularity is
  Zipf, and the rate changes by up to a fifth every 10 s. There is a write for 60 reads, and a search of the text every 2 s. As many names are deleted as added.
- **Outage.** About every 17 s one of the six comes back, and 5 s after it is ready another is paused or killed. So for a third of the time only five are out.
  Every 4 minutes one is wiped instead, and counts until it has rebuilt. Half of the servers are never restarted, so that a creep can show.
- **A liar** begins every 10 minutes. It is one of the six, since relays must leave it out. Until they do, reads fail their verification, which
  [the threat model](../../docs/hostile-parties.md#servers-that-answer-wrongly) allows for 30 s. The trial counts those as violations of `completion`. The script excuses them, and no other failure.
- **Keys** change every 10 minutes, not every hour. Every 30 s a piece on some disk is damaged.

The script's exit code judges answers and failures. Whether something creeps is read from `bench/long-day-plot`.

## Every run

| [Data](../../bench/results/long-day) | Minutes | Reads a second, of capacity | Reads | Refused | Spoiled by liars | Median, ms | |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `d7075b0` | 12 | 120 of 172 | 84,205 | **15,746** | 915 | 2,435 | Overloaded from minute 4 on. Faults came more often |
| `d7075b0` | 55 | 81 of 116 | 266,167 | **14,944** | 475 | 361 | Overloaded in minutes 37 to 41. The librarian reached 1,268 MiB |
| `a96bfe1` | 27 | 80 of 115 | 129,474 | 0 | 321 | 363 | |
| **`7593be9`** | **60** | **92 of 131** | **329,237** | **0** | **640** | **314** | The run above |
| `7593be9`, two arenas | 52 | 111 of 159 | 345,975 | **974** | 781 | 424 | All refusals were in the first 10 minutes |
| `7593be9` | over 41 | 91 of 131 | | | | | The machine was lost |
| `482c121` | over 27 | 95 of 136 | | | | | The machine was lost, with all its data |
| `ab73890` | 7 | 77 of 109 | 32,481 | 0 | 271 | 472 | Faults came more often |

No run that came to its end had a wrong or stale answer, or a failed write of the trial's. We do not know why two machines were lost. Their provider says that it
either took them back or they ran out of memory; the one that ran beside them used 10 of its 32 GiB at the end. The two runs of `d7075b0` had an earlier, coarser search for the capacity.
**No commit after `7593be9` has run for an hour.**

In the hour, the slowest 1% of answered reads took 888 ms, and 5,470 writes took 1.1 s each. The outage moved 213 times. The nodes' own logs, metrics and files show
57 checkpoints, 89 erased keys, 104 files mended by scrubbing, 15 rebuilds of 5.5 to 9.6 s, and 60 new indexes. Both relays convicted each of 6 liars within 1.7 s.

| The largest process, in minutes | 0 to 10 | 10 to 20 | 20 to 30 | 30 to 40 | 40 to 50 | 50 to 60 | Heap in use at the end |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Server, MiB (110 are the shard) | 167 | 177 | 182 | 197 | 214 | 229 | 10 to 13 |
| Relay, MiB | 194 | 239 | 260 | 309 | 305 | 304 | 34 |
| Librarian, MiB | 435 | 586 | 619 | 655 | 662 | 688 | 342 |
| Indexer, MiB | 65 | 76 | 77 | 82 | 85 | 94 | 7 |

Threads and descriptors are level, except that a librarian's descriptors rose from 68 to 87. We take those for the connections of servers that have asked it for a piece, of which there can be 40.

**One thing grows on disk by design.** The archive keeps replaced and deleted documents for 30 days, and the log for ever. Together they took 40 MiB on each server in the hour, a 24th of what was displaced.

## What it found

**A librarian kept every piece that a server had missed,** until the stripe was rewritten or it had a gigabyte, though the server had long since fetched it. We had
thought of one outage, not of one after another. It now drops them once that server's status says that it is whole (`a96bfe1`). Dropping a piece when it is fetched is simpler,
but would let any server empty the cache for the others. What is left in use is its caches of stripes and volumes, which have 320 MiB.

**A standby kept the stripes of commits that it had lost,** 14 MiB in 38 minutes. It now keeps only those of the current snapshot (`ddb35ae`).

### Memory that the allocator keeps

[`bench/heaps`](../../bench/heaps) shows a server with 10 to 13 MiB in use, in 32 to 35 heaps of 109 to 119 MiB. glibc gives each thread a heap of its own, and each keeps what it once needed.
With `MALLOC_ARENA_MAX=2` in the nodes' environment the largest server stayed at 163 to 167 MiB from minute 8 on, the librarian at 501 to 522 and the indexer at 31, while relays held 450.
We did not make that the default: threads then share two locks, we have not measured what that costs, and that one run had refusals. Nor do we know where the growth ends without it.

### Refusals, and a machine that changes speed

We first took the 12-minute run for a queue that a rebuild starts and that never drains. But `d7075b0` drained its queue after each of five
[bursts of 4 to 25 s](../../bench/results/long-day/d7075b0-bursts.txt) (the script was not kept), and the same machine answered anything from 125 to 245 a second in them. Its speed at plain hashing went with that, from
640 to 1,080 MiB a second. During the five bad minutes of the 55-minute run, which began as we started 58 other machines, it was about 340.

So the script now records that speed. The two-arena run measured its capacity at 911, and refused reads at 650 to 730. **It cuts the other way too:** the good hour measured its capacity at
600 to 775 and ran at 766 on average, so it was often below 70%. For the 12-minute run we have no record, and the machine is only the likely cause.

Overload made things worse than they had to be, and we have not changed that. A device that a relay turns away five times in 10 s stops believing it and goes to the servers, which nearly all 200 did.
There a reader cannot correct a liar with five others out, so 225 reads failed after it had been convicted. And at 208 a second two machines answered only 80, where they could 131 and 159.

## Two known defects that stay

**A stolen librarian can commit stripes whose pieces exist nowhere, and revoking it does not undo that.** Servers could keep their last whole snapshot for the tenant to endorse. But the thief
can as well send pieces that match their hashes and are no codeword. Every server is then whole and every retrieval fails, and no server can tell from its own piece. Or it can
commit the deletion of everything, and archive nothing. The real remedy is for servers to keep old snapshots for days, whatever a librarian says. That is a new design, so exports remain the defence.

**A thief who fills the archive stops deletions and replacements** until the tenant raises its limit. Letting deletions through would let the thief fill the disks, by
putting and deleting in turn, and dropping old versions would lose what undoes the theft. A limit for each writer is sound, but needs every version's writer in the catalog. An admin's purge and restore work meanwhile.
