# The recorder's loosened checks, and its runs once they were restored

A review made within the project. [The recorder](../../testing/audit/README.md#the-list-of-promises-and-its-recorder) had been made easier after runs that failed. With its checks restored, **it does not keep every promise on six fresh seeds.**

| Row | What was done | Test |
| --- | --- | --- |
| K112 | **Restored,** and P102's wording. No count of unsearched documents excuses a miss, and every missed one is sought again. That leaves [open bug 1781](../bugs/bug-1781-indexed-names-a-snapshot-that-is-not-all-read.md) | `Searches`; the case 1781 |
| K124 | The failures stand, as open bugs. K69 is [1780](../bugs/bug-1780-a-long-read-holds-up-node-reads.md) and [1800](../bugs/bug-1800-a-starved-node-reader-spirals.md), K71 is [1783](../bugs/bug-1783-six-that-wake-are-not-yet-of-use.md), and K99 is [451](../bugs/bug-451-memory-creeps.md). K78 did not come back with its seed | `Faults`; the cases 1780 and 1783. 451 has only `--long` |
| K125 | The guide expects no failed check, and `--skip` is gone. `writes-complete-alone` is **replaced, and looser for P35:** with one librarian of three, a write may fail and must not be acknowledged. That is a limit of the design, since servers cannot tell a lone librarian from a thief. K76 still fails `completes-without-librarian`, which no run met. K77 is still excused, since a server counts as down until it is ready | `Librarians` |
| K126 | **Replaced** by a stricter bound, a twentieth in place of a quarter. It fails: open bug 451 | `Memory` |
| K128 | **Restored.** An import has 30 s, or with over 2,000 records 30 s from commit to commit. A commit's pieces are read from its manifest. The admin works in every library | `Imports`, `Disks` |
| K129, the trial's half | **Restored:** reads get 3 s after an outage. Writes still get 5 s for each node that returns | `a_read_that_is_refused_over_three_seconds_after_an_outage_is_caught` |

Names such as `Searches` are in `testing/audit/promises/test_checker.py`. The checker from before fails 9 of its 11 tests. Of the other two, one covers the new count of pieces and one a rule that it had.
The trials with an outage then passed 50 of 50 times on busy cores: 20 each of a seventh cut off and of everything killed, and 5 each of a seventh killed and paused.

## What it has learnt, shown on `28db192e`

Each ran once, without Node readers, since that release's package was not at hand.

| Request or fault | Seed | What the old program broke |
| --- | --- | --- |
| Conditional writes | 684539, 586864 | `conditional`: a put and a deletion passed over a version that they had not seen |
| `colleague` | 740935 | `synced`: swapped folders were missed, and the colleague's document was deleted |
| `wide_upload`, and documents of 17 to 60 slots | 375729 | `prompt`: an upload waited out the outage |
| `slow_lines`, with the usual slots | 586864 | `completes`, `writes-complete` |
| `silent_names` | 684539 | `completes`, `false-outage`, when the first name server was down |
| `folders_away` | 236234 | `heals`, `given-up`, `visible` and three more: two documents were deleted |
| `woken_librarians` | 388105 | **Nothing.** The old fault needs the very servers down that a librarian asks next |
| Node's writes in collections, `paused_devices`, `slept_through` | | Not run on it |

## Every run

The program was the release build of `d2c05fb3`. All nodes and clients shared 4 cores, which but for the last run had at most 14% idle time, often beside another run and beside builds. The seeds were fresh, but for the growth run's.

| Run | Seed | Reads | Writes | Faults | Outcome |
| --- | --- | --- | --- | --- | --- |
| Usual | 92508 | 4,036 | 875 | 56 | Kept, once judged again: see below |
| Usual | 563399 | 2,549 | 457 | 163 | Kept, likewise |
| Usual | 775235 | 2,535 | 578 | 46 | Kept |
| Usual | 772666 | 3,460 | 443 | 32 | Kept |
| Usual | 730118 | 2,946 | 500 | 69 | **Broken:** 8 reads were slow after a pause, and one deletion ended as unknown |
| Usual | 469751 | 3,778 | 1,010 | 47 | **Broken:** 11 were slow after a pause, 6 took over 30 s, and one write was refused |
| `--search` | 421808 | 2,764 | 960 | 166 | **Broken:** one read took 32 s |
| `--large-from 0` | 516112 | 1,492 | 763 | 79 | **Broken:** 15 took over 30 s, and one failed |
| `--librarians 3` | 310855 | 3,286 | 519 | 174 | **Broken:** 7 were slow after a pause, 7 took over 30 s, and one read and 2 writes failed |
| `--long --seconds 1620 --load 0.25` | 133116 | 19,285 | 4,694 | 1,408 | **Broken:** 73 took over 30 s, 49 reads and 7 writes failed, and memory crept |
| `--grow-to 100000 --load 0.1` | 907453 | 3,508 | 797 | 37 | **Broken:** 141 took over 30 s, and 128 reads and 10 writes failed |
| Usual, a seventh, with 22% idle time | 325655 | 3,513 | 604 | 157 | Kept |

**No answer was wrong or stale, and no acknowledged write was lost.** Every operation that broke a promise was the Node package's, but for 7 reads and 2 writes of the growth run, which are bug 1783.
The Node package's reads are bugs 1780 and 1800, and its refused writes [1444](../bugs/bug-1444-a-burst-is-refused-beside-a-paused-librarian.md). The deletion was paused for 9 s, and then waited 16 s for its proof.
**That was not traced,** and 8 pauses with 8 writes under way did not repeat it.

In the growth run `indexed` reached no document that was sought, so `searched` had no miss to judge. All 244 that were sought too early were found at the end. With `--search`, 39 searches had to find their document, and did.

Eight more runs tried the recorder out, six of them on a debug build. Four kept every promise (714124, 904195, 906000, 793178). In 990370, one of three at once, reads and writes waited 6 s in an outage and two reads of 1,024 slots had not ended after 40 s.
The Node package stalled in 912624, and in 308515, which logged its pauses. In 251005 it had been copied badly, and did not start.

### The recorder's own mistakes

- It took the log's entries for documents that a removal seals afresh for writes that nobody had made. That faulted the first two runs. The same records were judged again, and another developer checked the change.
- `--doctor` noticed 44 of 44 falsifications of one record, and 46 of 47 of another. There it had made a device go back that read only once. It now picks another.

### Memory

| Median in each quarter, MB | 1 | 2 | 3 | 4 |
| --- | --- | --- | --- | --- |
| A server's memory | 40.6 | 44.0 | 45.7 | 52.1 |
| A librarian's | 73.9 | 80.9 | 91.2 | 97.5 |
| A relay's | 43.5 | 44.5 | 45.7 | 47.5 |
| A server's disk, without the archive | 0.61 | 0.85 | 1.17 | 1.45 |

The old bound would have passed all four. The last two pass the new one, though they rose too. Whether this is a leak, or caches and heaps that have yet to fill, was not found out.
