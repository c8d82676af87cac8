# The simulation's loosened checks

A review made within the project listed the checks that had been loosened or dropped since `4d0bcc67`. These are the answers for the simulation and the reader. The tests are in [`testing/simulation/src`](../../testing/simulation/src).

| Row | What was done | Test |
| --- | --- | --- |
| K113, a read had 21 s whenever any node was out | **Restored outside an outage.** A read has 5 s, whichever librarians, relays or tolerated servers are out or hostile. They then count anew when a look-up or a range is answered. A read that meets an outage of servers still has 21 s, unless those have stopped outright. That is **open**, as bugs [1760](../bugs/bug-1760-nodes-that-never-answer-hold-a-read.md) and [1765](../bugs/bug-1765-a-partial-outage-is-refused-late.md). The check also found [bug 1764](../bugs/bug-1764-silent-relays-put-off-a-refusal.md), whose fix was undone | Every seed, and `no_librarian_that_is_out_…` |
| K114, a stalled long read | **Open bug 1760.** The first story is back, with 5 s from its last progress, and takes 20 | `known_bug_1760_…` |
| K114, a spare answer | **Replaced.** The read gets 39 answers after 4 s, so it makes progress. Late answers may have been asked for late, and cutting the wait would leave liars uncorrected on slow lines. The limits are now 1.7 and 5.7 s, where they were 2 and 6, and at first 2 and 5 | `the_wait_for_a_spare_answer_…` |
| K115 | **Restored, and open [bug 222](../bugs/bug-222-a-posing-relay-puts-off-a-refusal.md).** It takes 9.9 s. The test of 12 s stays as a bound | `known_bug_222_…` |
| K117 | **Fixed.** The two seeds of [bug 860](../bugs/bug-860-a-read-that-had-pinned-stalled-in-an-outage.md) that had no test are stories with a limit of 5 s. One failed at 10 of 36 timings | `stalls.rs` |
| K119 | **Restored, and open [bug 705](../bugs/bug-705-a-direct-device-missed-a-new-cell.md)** | `known_bug_705_…` |
| K120 | **Restored, and open [bug 464](../bugs/bug-464-a-distant-server-left-liars-uncorrected.md)** for a new reader | `known_bug_464_…` |
| K121, bug 50 | The audit's `burst` kept its promise once on real processes at `d2c05fb3`: 1,754 reads, none refused, with the nodes on one busy core | `testing/audit/run burst` |
| K121, bug 700 | **Not answered.** Its gain is still shown in the simulation alone, since no quiet cores were to be had | `overload.rs` |
| K129, an outage at any instant | **Replaced by a stricter rule.** It must have stood within 3 s of the refusal. The longest gap in about 1,000 refusals was 1.7 s | `an_outage_excuses_no_refusal_…` |
| K129, out until ready | **Replaced by a stricter rule** for reads. Servers that have started count after 3 s, unless too many others are down or the librarians are lacking. For writes it is as it was | `servers_that_start_and_never_get_ready_…` |
| K134, a write's bytes | **Sound.** Each server is sent the document, of up to 3,000 bytes, and over 4,400 more, so 250 KB held only for a short draw. It is 297 KB, and the stripe has 9 MB | `servers_are_sent_the_new_documents_columns_…` |
| K134, memory | **Tightened** from 341 names to 32. The refusal comes after 25. The old 5 counted whole names, which servers no longer hold | `a_writer_cannot_outgrow_the_memory_with_empty_documents` |
| K134, a refused request | **Tightened** from 9 MiB to 5.5. A writer may send 5.25 there, so 3 cannot hold | `garbage_and_huge_requests_from_those_who_belong_…` |
| K135, `settle`, busy relays, idle calls | **Successors written.** They try the client that the page runs, and not its TypeScript | `restraint.rs` |
| K135, an outgoing roster | **Successor written** | `the_servers_of_an_outgoing_roster_…` |
| K135, an export's rounds | **Sound.** An export holds one snapshot and goes through it once, so there are no rounds | `an_export_that_writes_outrun_…` |
| K135, a forged head in a page | **Sound for the head:** the page runs the same client, which stores only certified heads. Nothing shows that a listing from before a revocation gives no details | `a_device_is_served_again_though_…`, `certificates.rs` |
| Bug 1414's calls | **Restored,** times included, with documents of 16 slots | `a_slow_long_read_outlasts_a_run_of_deletions_alike_for_every_name` |
| Bug 1072's story | **Restored** as it was, and it passes | `so_does_a_deletion_once_…` |

## K136: fresh seeds

With a flat limit of 5 s for every read, and before the fix of bug 860:

| Family | Seeds | Over 5 s |
| --- | --- | --- |
| `many-relays`, from 1002403506 | 100 | 1, which is bug 1764 |
| `hostile` | 300 | 6. Each met an outage and a hostile node |
| `long-documents` | 44 | 0 |
| `usual`, from 0, and so not fresh | 333 | 0 |

At `040a8437`, with the 5 s counting anew when an outage begins or ends:

| Family | Seeds | Over 5 s |
| --- | --- | --- |
| `long-documents`, from 1002403950 | 106 | 4, all long reads whose ranges kept coming |
| `open-readers` | 200 | 4. One was a long read that completed, and three are bug 1765 |
| `hostile-and-open`, with 21 s for an outage beside a hostile node | 100 | 0 |

No other check failed.

## What failed

- Seed 31 of `large` then failed. With three servers lagging and the relay cut off, a read waited 1.5 s for spare answers to its look-up and again to its query, and completed after 5.3 s. An answered look-up now counts as progress too.
- The check first held reads in an outage to 5 s too, and long reads whatever their progress. The seeds above failed it. Progress is now allowed for, and the rest is an open bug with an expected failure.
- Bug 1414's story still differed between runs with the tickets taken out. With documents of 16 slots it does not.
- The first story of an outage behind the servers' sums was refused in time, since the simulated links counted silence on a full line. The transport's do not.
