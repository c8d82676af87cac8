# Bug 360: older failures that the journal had left unmended

**Partly fixed.** A review listed every such failure as A1 to A28. These twelve had no number as a bug. Each has its verdict here, and A15, A28 and two new bugs remain.

| Entry | Verdict | Evidence |
| --- | --- | --- |
| **A12.** On 628 machines, reads were refused as 6 shares died | Not reproduced on one machine. Never repeated at that size | See below |
| **A13.** At full size with 6 paused, up to 1,667 of 36,000 reads were refused | Gone on one machine | See below |
| **A15.** Readers without a relay completed 56 to 74% of the capacity [in overload](../decisions/overload.md#what-is-still-wrong) | **Reproduced,** and worse: [bug 700](bug-700-overload-without-a-relay-collapses.md) | `three_times_the_capacity_keeps_95_per_cent_of_it_without_a_relay` and `a_burst_is_refused_nothing_without_a_relay` pass in the simulation. But real servers that answered 150 a second answered 29 when they were offered 450 |
| **A16.** A reader without a relay never leaves a liar out | Still so, and it must be | Whom it asks may not depend on how decoding went, and [the other ways](../../docs/hostile-parties.md#servers-that-answer-wrongly) fail too. It gets an error and never wrong bytes. `a_reader_without_a_relay_corrects_and_names_…` shows 3 liars corrected with all up, and the error at one more |
| **A17.** With three silent librarians a write was refused after over 5 s | Gone | The stories of `prompt.rs` pass, with up to three of four librarians silent, and one that wakes ([bug 54](bug-54-writes-refused-wrongly-or-late.md)). On real processes the audit's `outage_and_librarians` has two, and was not run again for this entry |
| **A18.** Writes were refused while etcd held an election, after a partition had healed | Reproduced. The cause is a setting of etcd | See below |
| **A20.** A library that is restored whole from old disks stops | Still so, and it must be | Acknowledged writes are then on no disk, so any answer would break promise 4. `a_library_from_old_copies_refuses_everyone_…` shows the refusal and what `status` says. The guide offered `give-up`, which refuses if the newest catalog is lost too. It now says so. The way out is an export |
| **A23.** A device that had been a month behind stayed refused | Not reproduced | It makes a new pass when its clock jumps either way, as `passes.test.ts` now shows. It is the audit's *excuse* that lasts for the rest of a run. `clocks.test.ts` shows that a relay whose clock is ahead is gone around. If all are, none can tell a good pass from an old one, and `doctor` names the clock |
| **A25.** `recover-register` cannot see a head that only unheard nodes have | Reproduced. No wrong answer and no loss, but reads fail for half a second | [Bug 363](bug-363-a-forgotten-head-surfaces.md) |
| **A26.** Writes are refused while a new cell fetches the catalog | Not at 400,000 names on a usual line. Reproduced on a slow one | [Bug 362](bug-362-writes-wait-for-a-new-cell.md) |
| **A27.** `status` could not call a server `lying` once most relays used other cells | **Fixed** | See below |
| **A28.** Ways to time a page that were never measured | **Open,** and still not measured | [The threat model](../../docs/privacy-in-a-browser.md#who-can-time-a-page) lists them. They are fine timings of a device's processors, which a busy machine cannot measure and no dependable test can show. What leaves the reader is the same for every document, as promise 1 says |

**A12.** One run at `0c7ccfc` on a quiet machine of 32 cores, with 160 servers in 2 slices and 2 replicas, 4 relays and 2 librarians. At 100 reads a second, 6 shares were killed in every cell, and later 6 others and a relay were cut off.
None of 7,107 operations was refused, and the slowest read took 0.9 s. That run had no power cut.

**A13.** The same commit and machine, which the generator shared. `lanternfold-trial run --documents 2000 --sizes full --fault 0:pause:0-5`, with these rates. The last three have `--within-capacity`, at 80% of 600. These are all the runs.

| Offered a second | Seconds | Answered a second | Refused | Slowest 1% | Violations |
| --- | --- | --- | --- | --- | --- |
| 300 | 12 | 299 | 0 | 80 ms | 0 |
| 450 | 20 | 445 | 0 | 337 ms | 0 |
| 600 | 20 | 602 | 0 | 334 ms | 0 |
| 700 | 20 | 511 | 2,755 of 14,014 | | 0 |
| 800 | 20 | 394 | 6,386 of 15,940 | | **489** |
| 480 | 120 | 477 | 0 of 58,264 | 133 ms | 0 |
| 480 | 120 | 478 | 0 of 58,330 | 114 ms | 0 |
| 480 | 120 | 481 | 0 of 58,698 | 136 ms | 0 |

The 489 are of `completion`. Nearly all refusals of that run were missed deadlines, with no processor left for the readers either. That fits [bug 243](bug-243-web-tests-on-a-very-busy-machine.md), but we did not trace it.

**A18.** We cut one follower of three off for 10 s, four times, with etcd 3.4.23, and wrote through another. Each return raised the term by 8, and no write went through for 1.2 to 3.2 s. A librarian waits 3 s.
With `--pre-vote` the term never changed, and the longest gap was 0.06 s. That is the default from etcd 3.5 on. The tenant runs etcd, so the tenant's guide now asks for it. Nothing checks that it was done.

**A27.** The majority was taken of all relays, though each cell is used by about two. Both readers now take it of those that use the server's cell, and of any other that accuses it. One relay's word is still enough only if no other was heard.
`status_calls_a_server_lying_although_half_of_the_relays_use_other_cells` fails without that, and `web/reader/test/status.test.ts` has the same rule. The cost is that two hostile relays of many can get an honest server that label, if they are the two of its cell. No read goes by it.
