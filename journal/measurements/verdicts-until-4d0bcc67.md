# Verdicts on the promises, until `4d0bcc67`

This is the record of the checks from outside up to that commit. [The promises](../../docs/promises.md) has the verdicts now.

## Since the last full list of verdicts

**The product has changed since the verdicts below, and the check was not repeated after its last change.** Some bugs that they cite are fixed, and others were found. [The known issues](../../docs/known-issues.md) are current.

- At `0912ad7b`, a review made within the project, apart from the code, made 7 runs of the recorder with fresh seeds (38,282 reads, 7,677 writes, 2,712 faults) and ran 51 scenarios. No answer was wrong or stale, and no acknowledged write was lost.
  But 5 of the runs and 22 of the scenarios failed, most on deadlines, on cores that were starved throughout. They were not repeated on quiet ones. It found bugs 760 to 762.
  Two of the failures concern privacy. In `wire_of_several`, direct reads that were cut short differed by target (p = 0.000005). Three larger batches, one with 57 of 120 visits cut short, showed nothing (p of 0.18 or more), and no cause was found.
  `coalition_patterns` failed its claim about flipped bits, probably because it flips none in replies as small as that run's. That was not confirmed.
- At `afb1315c`, one library ran for 30 minutes (seed 174030) and kept every promise that the recorder checks, in 66,415 reads, 9,123 writes and 1,989 faults. Small changes to how rosters are stored and fetched came later.

## The last full list of verdicts

**At `0c7ccfc`, 33 of [the 91 promises](../../testing/audit/promises/list.md) were broken, 41 were kept as far as they were checked, 8 were kept at `c35a56b` and not checked again, and 9 were not checked.**
This check showed 5 broken. The other 28 are broken "by an open bug" of the README's known issues, which it did not provoke. "Kept" says only that what is named beside it held.
It was a review made within the project, apart from the code, after the last change to the product. It took 10 minutes, with three runs at once on 8 cores each, fresh seeds and slots of 16 KiB or less. Each run was made once, and all are listed.

- **R1,** seed 695879, for 360 s, with the page and lines of 2 Mbit/s: 11,090 reads, 1,860 writes and 586 faults. **It failed** in 9 cases. Five are of bug 55.
  In four, the reading room on 2 Mbit/s was refused with word of an outage, though at most 6 servers were down. They look like bug 450, but were not traced, and differ from it in two ways:
  the first was a long retrieval that began 1.2 s after both relays had come back, and the refusals went on for 17 s, not 8.
- **R2,** seed 349964, for 120 s, with two replicas, etcd and `settling_ms = 0`: 3,931 reads, 1,200 writes and 285 faults. It passed.
- **R3,** seed 347217, for 45 s, with only the episode `late_commit`: 2,079 reads, 284 writes and 54 faults. It passed. Both of its commits waited for the register while 17 disks were replaced, and were then applied.
- In none was an answer wrong or stale, or an acknowledged write lost.
- 16 of the audit's 57 scenarios ran, and passed. Their checker excuses bug 55: 80 reads in `sliced_replicas`, and 3 each in `restore_and_purge` and `scattered_damage`. The tests of the page ran in Chromium only.

| Run | Outcome | Seconds | Reads | Writes | Longest wait |
| --- | --- | --- | --- | --- | --- |
| The privacy trial, present against missing: 2,208 visits | No leak found. 1.8 ms (pooled) would have shown | 76 |  |  |  |
| `followers_and_fork` | Passed | 22 | 12 | 4 | 1.0 s |
| `stolen_root` | Passed | 56 | 2,661 | 230 | 4.5 s |
| `restore_and_purge` | Passed | 137 | 7,729 | 709 | 23.2 s |
| `fork_longer` | Passed | 33 | 6 | 5 | 4.4 s |
| `sliced_replicas` | Passed | 127 | 3,637 | 306 | 17.5 s |
| `whole_library_rolled_back` | Passed | 37 | 6 | 5 | 4.4 s |
| `stolen_writer` | Passed | 45 | 2,282 | 247 | 3.2 s |
| `wire_of_several` | Passed | 19 | 1 | 2 | 1.0 s |
| `commands` | Passed | 9 | 7 | 5 | 1.0 s |
| `other_formats` | Passed | 10 | 2 | 2 | 1.1 s |
| The case of bug 631 | **It did not run to its end:** the put was refused for want of a 34th server, which the script does not expect | 8 |  |  |  |
| The case of bug 547, asking 10 s after the cut | **Failed:** `/ready` was still 200. The fix takes 20 s to notice | 14 |  |  |  |
| The same, changed to ask after 25 s | Passed: 503 | 29 |  |  |  |
| The case of bug 630 | Passed | 34 |  |  |  |
| `acknowledgments` | Passed | 54 | 23 | 23 | 1.8 s |
| The case of bug 634 | Passed | 42 |  |  |  |
| The case of bug 632 | Passed | 47 |  |  |  |
| `scattered_damage` | Passed | 25 | 997 | 95 | 2.8 s |
| `revoked_librarian` | Passed | 70 | 3,367 | 278 | 12.9 s |
| `strangers` | Passed | 33 | 1,481 | 141 | 2.3 s |
| `greedy_reader` | Passed | 54 | 2,464 | 228 | 5.8 s |
| `sign-in.test.js` | Passed | 12 |  |  |  |
| `fork_as_long` | Passed | 30 | 6 | 5 | 4.4 s |
| `shared-computer.test.js` | Passed | 30 |  |  |  |
| `privacy.test.js` | Passed | 43 |  |  |  |

| | Promise | Verdict | Evidence |
| --- | --- | --- | --- |
| P1 | Query bytes | Kept | The Rust reader alone: the privacy trial, for one pair. The TypeScript reader only at `c35a56b` |
| P2 | Sizes and counts | Kept | The privacy trial, present against missing; `wire_of_several` |
| P3 | Retries | Kept | The privacy trial, for that one pair, under each of its conditions. Not `coalition_patterns` |
| P4 | Batching and timing | Kept | Weakly: that trial found no leak, but would miss a small difference in time |
| P5 | Exact bytes | Kept | 16,979 answers of R1 to R3 against the log; every loaded scenario |
| P6 | An explicit error otherwise | Kept | 99 refusals of reads in R1 to R3, all explicit; none without an end |
| P7 | 6 crashed | **Broken** | R1: 3 reads on 2 Mbit/s were refused while some of the 6 that were down had been killed (like bug 450). Open bugs 48, 49 and 243. 3,789 were answered with 6 down |
| P8 | 6 paused | **Broken** | R1: 2 of those 3 had paused servers among the 6. Open bugs 48, 49 and 243. Held otherwise, through 91 pauses |
| P9 | 6 cut off | **Broken** | R1: a fourth such read, with 6 cut off on one side. Open bugs 44, 48, 49 and 243. Held otherwise, through 64 cuts |
| P10 | Any 6, also changing | **Broken** | R1: the 4 reads of P7 and P9, each within 5 s of a change of the 6. Open bug 53 was not provoked |
| P11 | Every reader, whatever else fails | **Broken** | R1: 5 TypeScript reads without a relay (bug 55), and 86 more that scenarios excuse; the reads of P10. Open bugs 494, 512 and 572 |
| P12 | Refused, not stalled | **Broken** by an open bug | Bug 222. Held here: 90 reads refused in time with 7 or more down |
| P13 | Acknowledged on 34 | **Broken** by an open bug | Bugs 10 and 640. Held here: 278 acknowledgments counted on the disks; `acknowledgments` |
| P14 | Later reads see it | **Broken** by an open bug | Bugs 493, 512, 621 and 640. Held in R1 to R3 and every loaded scenario |
| P15 | No acknowledged write is lost | **Broken** by an open bug | Bug 512. Old copies can hide an acknowledged write. Held here through 83 wiped and 38 old disks; bug 630's case no longer loses anything |
| P16 | Never an older snapshot | **Broken** by an open bug | Bugs 493, 561, 621 and 622. Held here: no device's retrievals went back in R1 to R3; `followers_and_fork`, `fork_longer`, `fork_as_long`, `whole_library_rolled_back` |
| P17 | The peak | Not checked | The peak does not fit one machine |
| P18 | An outage is told | **Broken** by an open bug | Bug 495. Held here: every read over 2 s into an outage was told of it, and 202 runs of `status` and `doctor` missed none |
| P19 | 5 s and 30 s | **Broken** by an open bug | Bugs 222, 244 and 491. Held in R1 to R3 and every loaded scenario |
| P20 | Recovery in 3 s | **Broken** by an open bug | Bug 450. The checker found no late recovery in R1 to R3, but see P10 |
| P21 | A burst | **Broken** by an open bug | Bug 50. Not tried here |
| P22 | Overload | **Broken** by an open bug | Bug 51. Not tried here |
| P23 | No one relay is final | **Broken** by an open bug | Bug 44. Held here: 18 faults of relays |
| P24 | Without a relay | Kept | No Rust reader failed while both relays were out in R1. But see bug 450, and P10 |
| P25 | SIGTERM | Kept | 20 SIGTERMs, each exit 0 within 4 s |
| P26 | One round trip | Kept at `c35a56b` | `one_round_trip`, as a rule: 48 of 54 |
| P27 | Long documents | Kept | 432 long retrievals in R1 to R3, none partial or altered |
| P28 | Replicas | Kept | R2, with two replicas; `sliced_replicas` |
| P29 | Liars are left out | Kept at `c35a56b` | `liars`: 63 reads spoiled, then left out in time. Accusing not tried |
| P30 | Wrong answers are corrected | **Broken** by an open bug | Bug 464. Not tried here |
| P31 | Forks and rollbacks | **Broken** by an open bug | Bugs 493 and 621. Held here: `followers_and_fork`, `fork_longer`, `fork_as_long`, `whole_library_rolled_back` |
| P32 | No false alarm | Kept | No failed verification in R1 to R3, nor in `stolen_root` |
| P33 | Wrong clocks | Kept at `c35a56b` | `wrong_clocks`: 14 refusals for an expired pass, and nothing else |
| P34 | Titles | **Broken** by an open bug | Bug 622. Titles held in every loaded scenario |
| P35 | Writes complete | **Broken** by an open bug | Bug 572. It stops the writes of a restored library. Held here: 145 acknowledged with 6 down, and none failed with a librarian and 34 up |
| P36 | A refused write never applies | **Broken** by an open bug | Bug 10. Held here: 31 refused writes never applied |
| P37 | At most once | Kept | 3,344 writes against the log, 25 of unknown outcome |
| P38 | A write is refused in 5 s | **Broken** by an open bug | Bug 491. Held here: 36 writes failed with 7 or more down, each in time |
| P39 | Librarians take over | Kept | 61 faults of librarians in R1 to R3 |
| P40 | Receipts | **Broken** by an open bug | Bug 10. A stolen librarian's receipt can stand for other bytes. Held here: every receipt of R1 to R3 against the log |
| P41 | Folders | **Broken** by an open bug | Bug 640. Held here: every folder of R1 to R3, and of the loaded scenarios |
| P42 | Any settling | **Broken** by an open bug | Bug 425. Held here at 1,000 ms. R2 passed at 0, but with replicas its checker does not compare readers |
| P43 | Nobody stalls the others | Kept at `c35a56b` | 6 of 6 puts by a writer who reached only the second librarian, beside an import at the first |
| P44 | 16 heal | Kept | 83 wiped and 38 old disks healed in R1 to R3 |
| P45 | Old copies | **Broken** by an open bug | Bug 512. Held here: 38 old disks |
| P46 | Rebuilding | Kept | Every wiped disk of R1 to R3 was rebuilt; `scattered_damage`; the case of bug 632; the case of bug 634 |
| P47 | Damaged and foreign files | Kept | `other_formats`. `damaged_everywhere` only at `c35a56b` |
| P48 | Synced | Kept | `acknowledgments`, by system calls. In the case of bug 631 the put is now refused. No real power cut |
| P49 | A wiped library | **Broken** by an open bug | Bugs 493 and 512. Held here: `whole_library_rolled_back` |
| P50 | A lost register | Kept | An old register was recovered in R1; a read-only register while 17 disks were replaced |
| P51 | No node ends by itself | Kept | No exit or panic in 925 faults; the case of bug 632 |
| P52 | Exports | **Broken** by an open bug | Bug 510. Held here: 7 exports, 3 of them from 24 servers of a cell |
| P53 | Imports | Not checked | Not tried. Bug 584 broke it at `c35a56b`, and has been fixed since |
| P54 | `discard` and `publish` | Not checked | Not tried. Bug 634 broke it at `c35a56b`, and has been fixed since |
| P55 | Upgrades | Not checked | Not tried. Bug 633 broke it at `c35a56b`, and has been fixed since |
| P56 | Formats | Kept | `other_formats`. No data of 8ac5056 |
| P57 | Earlier versions | Kept | `restore_and_purge`, `stolen_writer`; the case of bug 634. No full archive, and not the case of bug 650 |
| P58 | Restores | Kept | 16 restores in R1 to R3; `restore_and_purge` |
| P59 | Undoing a thief | Kept | `stolen_writer`. Not the case of bug 642 |
| P60 | Purges | Kept | 17 purges in R1 to R3; `restore_and_purge`, which decodes the disks |
| P61 | The log | Kept | All 3,344 writes of R1 to R3 agreed with it |
| P62 | The log cannot be altered | Not checked | No tampering was tried |
| P63 | 8 s after a deletion | **Broken** by an open bug | Bug 546. Not tried here |
| P64 | Rights | Kept | `commands`, for readers. Not an indexer |
| P65 | Revoking | Kept | Revocations that were cut short in R1; `greedy_reader` |
| P66 | Rates | Kept | `greedy_reader` |
| P67 | New rosters | Kept | The rosters of `stolen_root`, `revoked_librarian`. Not `changing_settling` |
| P68 | A revoked librarian | Kept | `revoked_librarian`, 3,367 reads. No hostile librarian |
| P69 | A lost root key | Kept at `c35a56b` | `lost_root`: 3,531 reads, none refused |
| P70 | A stolen root key | Kept | `stolen_root`, 2,661 reads. Not the case of bug 635 |
| P71 | Sealing keys | Kept at `c35a56b` | `changing_keys`: 6,831 reads, none refused; `erased_keys`, 3 claims |
| P72 | 4 shares, and invitations | Not checked | Not tried |
| P73 | Strangers | Kept | `strangers`, 1,481 reads |
| P74 | Passes | Kept | `sign-in.test.js`, in Chromium |
| P75 | A relay learns nothing | **Broken** by an open bug | Bug 25. Held in the privacy trial, for one pair |
| P76 | Failed verifications | Kept | The privacy trial, with servers and a relay that damage, for one pair |
| P77 | Classes and searches | Not checked | No trial of long documents or searches |
| P78 | Logs and state | Kept | `commands` |
| P79 | Typing sends nothing | Kept at `c35a56b` | `research.test.js`, 11 of 11, in Chromium. Not `traffic.test.js` |
| P80 | Drawing cannot be timed | **Broken** by an open bug | Bug 25. Not tried here |
| P81 | Documents run nothing | Kept | `privacy.test.js`, in Chromium |
| P82 | The browser stores nothing | Kept | `shared-computer.test.js`, in Chromium |
| P83 | `open` turns others away | Kept | `commands`, for a wrong token; `privacy.test.js` |
| P84 | Searching the text | **Broken** by an open bug | Bugs 400, 522 and 600. Not tried here |
| P85 | Indexers | Kept at `c35a56b` | `searching`, with a second indexer killed over and over. It failed only for P19 |
| P86 | Paging | Kept | 45 listings across commits in R1 to R3 |
| P87 | Exit codes and errors | Kept | Every exit code of R1 to R3; `commands`. But see bugs 51 and 640 |
| P88 | `ReaderError` | Kept | Every failure of R1 to R3 had a kind. A shared state folder was not tried |
| P89 | `doctor`, `status`, `/ready` | **Broken** by an open bug | Bug 512. A cell from old copies says that it is ready. Held here: `status` and `doctor` in R1 to R3; the cases of bugs 630 and 634. A server that was cut off still said 200 after 10 s, and 503 after 25 (bug 547) |
| P90 | Graphics cards | Not checked | It needs a build with `--features gpu`. None was made |
| P91 | The guides' commands | Not checked | The guides were not run |

A run of 30 minutes at `133d35e`, before the last small changes to servers and clients, lost nothing and failed only on [a librarian's memory](../bugs/bug-451-memory-creeps.md).
The search of 20,000 fresh seeds of the simulation has not been made at these commits, and neither has the peak with 6 servers paused.
Earlier checks were at [`c35a56b`](../../testing/audit/results/c35a56b/README.md) and [`91614a8`](../../testing/audit/results/91614a8/verdicts.md).

**The audit below is of an earlier commit,** before many bugs were found and fixed. Its "Kept" says only what it saw then. The [limits](#limits) have been updated since.

## The earlier audit

These are the verdicts of an audit made within the project, apart from the code. The auditor wrote none of the system, and worked from
the documents and the programs. [The recorder and the checker](../../testing/audit/README.md) are in the tree, and scenarios are named `like_this`.

**The audited commit is `ab73890`. Its 57 scenarios were each run once: 56 kept every promise, and [one did not](#what-failed).** No read was wrong or stale,
no acknowledged write was lost, and nothing that 4 servers and the relays saw differed by document. The failure is of reads that were refused in a burst.
And on a device that is short of processor, a long retrieval is still [sometimes refused](#what-failed).
One change to the product came later: `e132c4e`, in the scan on a graphics card, which the audited build does not contain.

It recorded 160,418 reads and 13,574 writes, made with the command, the reading room's API, the TypeScript reader in Node (18,232) and the page in Chromium (472).
The checker noticed 30 of 30 doctored records. [Each scenario's figures](../../testing/audit/results) are in the tree, but the full records are not.

The program was a release build, with **full slots of 256 KiB**. The libraries were small, and the load was mostly 50 to 90 reads and 5 writes a second.

- **56 scenarios** each had a rented eight-core machine to itself, for a few minutes, with 300 documents in memory.
- **`spread`** had 18 machines for 7 minutes, with the servers 40 ms from the rest, and 1,200 full documents on real disks. Machines were partitioned (once in one direction only), paused and
  delayed. Some lost power, and once all but the readers' did. The disks of 7 servers and of the librarian filled up, 16 servers went back to old disks, every node's clock was set wrong,
  and 3 servers lied. One Chromium used the page behind nginx, and another through `lanternfold open`. It kept every promise in 31,404 reads.

Read [what was not audited](#not-audited) with the verdicts. There is also [a hostile review of the protocol](../../testing/audit/results/hostile-review-d7075b0.md), whose ten findings were fixed before this commit.

## The four promises

| Promise | Evidence | Verdict |
| --- | --- | --- |
| **1.** The bytes that 4 servers see are the same for every document | `coalition_bytes` and two like it: the auditor [posed as both relays and 4 servers](../../testing/audit/README.md#the-first-promise), and opened their queries. For 6 kinds of reader and an empty, a full and a missing document, 450 views each obeyed no linear equation and had no bias. With a fifth server it named the document | Kept, as far as those tests can tell |
| **1.** So are sizes, counts and retries | `coalition_patterns`: 1,008 reads by 7 kinds of reader, the page among them, while the coalition refused, stalled or spoiled them, and with 0, 6 and 7 down. No attempt reused randomness, and one flipped bit failed every document alike. `wire` and two like it: 390 more, at the sockets | Kept. A rare or small difference would be missed |
| **2.** Exact bytes at the pinned snapshot, or an error | Every read is held against the hashes of the writes; generated documents only against each other. Disks were wiped, restored and damaged, and 3 servers lied | Kept |
| **3.** Reads complete with 6 down | 67,529 reads completed with 6 killed, paused or cut off, also without the relay and with replicas | Kept for plain retrievals, within limits 1, 2 and 5. **Not kept** for long ones on a slow device (limit 4) |
| **3.** With more, they are refused, not stalled | 1,460 reads were refused with 7 or more down throughout. The longest waited 2.8 s | Kept |
| **4.** Acknowledged only when on 34 servers | For 45 uploads, system calls show a new piece synced on at least 34 servers of every cell before the acknowledgment, also with 6 disks full. None was acknowledged with 7 down, and none was lost in a power cut of every node | Kept |
| **4.** Later reads see it | Each write is read at once by a device drawn by lot and by a follower (11,140 such reads), and every name at the end. Followers were also behind a long line, behind a front that hid the news, and on wrong clocks | Kept |
| **4.** Never an older snapshot | Every device's snapshots, across restarts. A device that knows better, open or not, is refused by a library that was rolled back, and reports a fork as a failed verification | Kept; see limit 3 |

## What failed

- **`burst`: 175 of 1,686 reads were refused** in three bursts of twice the capacity for 2 s. With full slots it has failed 13 runs of 14, though the simulation's burst now passes.
  Under a queue the library does work twice: servers scanned 1.4 to 1.5 queries for each completed read, against 0.9 to 1.1 in a steady load, because readers added a try without the relay after 1.5 s.
  After `61bed49` changed that, it was still 1.2 to 1.8 in three bursts of four, and **what causes the rest was not found.** The machine's own speed also varied within a run.
- **Long retrievals on a starved device.** No scenario of this pass failed so, but `sliced_replicas` did at `482c121`. So `revoked_librarian` was also run at this commit two at a time, to starve the reader.
  On a machine that was then 90% busy, a TypeScript retrieval of 16 slots was refused in 4 runs of 8, once only after 30.2 s, where the audit allows 30. On one that was 70% busy, it was in none of 8. The cause is [limit 4](#limits).

## What else is promised

| Promise | Evidence | Verdict |
| --- | --- | --- |
| An open reader takes one round trip | `one_round_trip`: behind a line of 300 ms, 53 of 55 reads by followers took under 600 ms, and none by a reader that does not follow | Kept, as a rule |
| A restore brings back the exact version, and does nothing if run again | `restore_and_purge`: 58 restores of short and long documents while servers and librarians failed, some after all were killed and 10 disks wiped | Kept |
| A purged document cannot be retrieved or restored, and leaves the disks | 7 purges. The auditor decoded every stripe and volume afterwards: no purged version was in them, and the deleted ones were | Kept |
| The log has every write once, in order | The same scenario, for those names | Kept. Tampering was not tried |
| One command undoes a thief's writes, and may be interrupted | `stolen_writer`: 23 names were put back, and one that somebody else had written since was left | Kept |
| A search of the text finds what was indexed, and no deleted document | `searching`: 279 searches for one word, by the command and in TypeScript, while a second indexer was killed over and over. Some were refused around an outage of 7 | Kept |
| Sealing keys change without spoiling a read | `changing_keys`, `keys_of_replicas`, with a period of 20 s: paused servers, idle followers, and cells that could not reach each other | Kept |
| A sealing key is erased within two periods | `erased_keys`: the auditor took 4 servers' keys from their memory, and found no copy there 46 s later | Kept |
| Readers and writers go on while a lost root key is replaced | `lost_root`: twice, each time missed by 6 servers that were then needed | Kept |
| Replacing a stolen root key shuts the thief out, and readers go on | `stolen_root`: its credential failed, on open connections too, and its attempt to revoke a writer did nothing | Kept |
| Wrong clocks spoil nothing but a pass | `wrong_clocks`: every node's clock jumped by up to 60 days, and 105 calls were refused for an expired pass. In `spread`, with fronts at most 5 hours wrong, none was | Kept |
| New rosters and revocations take effect under load, and a credential is held to its rate | `changing_settling`, `revoked_librarian`, `greedy_reader` | Kept |
| Reads do not need a librarian | `librarians`, `never_settled` | Kept |
| Reads are refused within 2 s of a seventh server going, and told of an outage | `seventh`, `several_names`, `spread`: every read that began after 2 s was refused as an outage | Kept in that sense. The refusal itself took up to 2.8 s |
| Reads work within 3 s of the end of an outage, an overload or a restart | Every record. A restart ends when the nodes say that they are ready | Kept |
| A burst of twice the capacity for 2 s is refused nothing | `burst`, with all nodes on one processor | [**Not kept**](#what-failed) |
| An overloaded library refuses some reads, and recovers | `overload`: 600 readers on one processor, and 4,404 refusals | Kept |
| A long document is whole or absent, and compression changes no byte | 2,492 long retrievals, of names that change between long, short and absent. A third of the uploads compress | Kept |
| A title changes with its document | Each title is its document's hash. 19,448 entries of the catalog were checked like reads | Kept |
| A lying server is left out within 30 s, and no honest one is | `liars`, `spread`: 3 servers answer every query wrongly. 98 reads failed verification, and `status` named exactly those three | Kept, for liars that always lie |
| No one relay's refusal is final | `troubled_relay`, `full_relay`: each of 3 relays in turn is paused, slowed, cut off from servers or overloaded | Kept |
| Files that are damaged or in a newer format are never destroyed | `other_formats`, `damaged_everywhere` | Kept |
| A server rebuilds what is lost or damaged | `bad_disks`: 16 wiped at once; `bulk_import`: from the only 24 that had the pieces | Kept |
| Writes complete with a librarian and 34 of each cell up | 4,611 were acknowledged with 6 down. `distant_import`: 1,200 full documents, with the servers 300 ms away | Kept |
| In an outage, a write is refused within 5 s, or 17 s if a silent librarian leaves it in doubt | Every record. `outage_and_librarians` adds silent librarians and a silent register | Kept; **not kept** before `e54bcd5` |
| A refused write never applies, and any applies at most once | Every record | Kept |
| Any replica answers for its share, and a write reaches every cell | `sliced_replicas`, `deep_replicas`, `cells` | Kept |
| A wiped library never passes for a new one; an old register stops writes, and can be recovered | `whole_library_rolled_back`, `old_servers` | Kept |
| Exit codes; `get` leaves a whole file or none; no name in a log; any 24 servers can export; strangers' idle connections keep no reader out | Every record, `commands`, `strangers` | Kept |
| The README's two commands work on a clean clone | `scripts/demo` worked. The developers ran the whole of `scripts/test`, in 16 minutes: one test in Chromium failed, by a fault of the test that they have since mended | The demo is kept. The tests did **not** all pass at this commit. A test of the card also crashed as it exited. At `e132c4e` both passed, and [one other test](test-times.md#failures-that-came-now-and-then) failed |

## Failures in the earlier passes

That a scenario passed later does not undo these, so each has its cause. There were full passes at `d7075b0` (44 of 48 kept), `35d230c` (50 of 55), `482c121` (54 of 57) and `f335fb4` (all 57), and runs between them to find causes and to try fixes.

| Scenario | What happened | Cause | Now |
| --- | --- | --- | --- |
| `stolen_root` | For 6 s, every read failed verification | Between the tenant's two rosters, no head was valid | Fixed |
| `stolen_root` again | A read or two without a relay timed out, in 4 runs of 5 | The reader never asked a server again whose offer of a key the new roster had voided | Fixed in `d65ddb1` |
| `revoked_librarian` | A TypeScript read was refused with every relay up | A librarian had stopped before a write settled. The reader kept asking for the snapshot before it, which servers had dropped. `never_settled` shows it every time | Fixed in `58b2418` |
| `old_servers`, at `49ffdea` | The same | Probably the same: the reader, the error's words and a librarian away for about 8 s all fit, but that run has no trace | Not seen again in any pass since |
| `sliced_replicas` at `e326395` and `482c121`, and `revoked_librarian` at `e326395` | A TypeScript retrieval of 16 slots was refused | [Limit 4](#limits). Running two scenarios on one machine brought it back in 5 runs of 10, and traces of the calls show it | **Not fixed.** After one change it was 3 runs of 12, and after another 4 of 16 |
| `replica_acknowledgments` | Writes were refused with 34 sound servers, in three passes | The audit's own fault. Its one `strace` used a whole core, and held up each system call of 120 servers. With none, or with one for each server, no such write was refused | It has one for each (`44fcf1f`) |
| `spread`, `distant_import` | An import lost up to 246 of 1,200 files to the limit on a writer's rate, and said so | `put` sent 384 files at once, and a librarian takes 256 | Fixed in `f07a148` |
| `outage_and_librarians` | TypeScript writes were refused after 10 to 13 s | The writer gave a paused librarian the time of a slow upload | Mended in two steps. After the first, one write still took 5.09 s; the second is `e54bcd5` |
| `coalition_bytes` | It ran out of time, twice | The audit's own fault: too many reads for one scenario | It is three scenarios, with the same reads |

Each change to a scenario had a second check by someone who did not make it, and so had the older one to `full_relay` (`eedcfe9`).
At `49ffdea`, four more TypeScript reads were refused after 17 to 23 s on an overloaded machine. They look like limit 4, but were not traced. [The journal](audit.md) has the older passes.

## Limits

1. **Servers count as down if every relay is cut off from them.** And the TypeScript reader and the page cannot turn to the servers: in the audit, 151 of their reads
   were refused while every relay was down or in trouble. That is [an open bug](../bugs/bug-55-page-needs-a-relay.md).
2. **Reads complete with 6 down only within the library's [capacity](../../docs/capacity.md),** which is lower then. A server [counts among the 6 until it has caught up](../bugs/bug-53-an-outage-that-moves.md).
3. **A library restored whole from copies of its disks stops** once a reader who saw a newer snapshot reads from it.
   [The tenant's guide](../../docs/lost-disks.md#if-most-disks-are-lost) gives a way out. Until then, if no librarian knows better either, nothing is left that could tell it from the real one.
   A cell that starts all at once [answers nobody until it has heard from the other cells](../bugs/bug-14-replica-from-old-copies.md), or they are retired.
4. **While the library is being written, a long document may be refused on a line slower than about 5 Mbit/s,** in either reader ([bug 49](../bugs/bug-49-a-long-retrieval-outlives-its-snapshot.md)). Servers keep a snapshot for 8 s after the next.
   In the audit a TypeScript reader that was starved of processor lost its snapshot too, at 2 to 4 slots a second. Such a device now seals its queries first, for up to two minutes, and begins again ([bug 106](../bugs/bug-106-a-very-slow-device.md)).
   **But a starved device still breaks promises.** In [the check of `5bf27e3`](../../testing/audit/results/5bf27e3/README.md#the-cause), 18 of its 39 retrievals of 16 slots had no end in 40 s, plain reads beside them were refused, and refusals in an outage took up to 12 s.
   Since then plain reads go first, and an outage is looked for meanwhile, but a long retrieval [can still take over 30 s](../bugs/bug-244-a-starved-device-waits-without-limit.md).
5. **On a slow line the deadline waits while a reply fills it,** so a refusal can take longer than 5 s. A hostile relay can [pose as such a line](../bugs/bug-48-second-tries-starved-a-slow-line.md) before another is tried.
   In an outage, and if the reader hears no other relay, that breaks the promise of a refusal within 5 s, and is [an open bug](../bugs/bug-222-a-posing-relay-puts-off-a-refusal.md): it takes up to about 11 s, or 19 for a long document.
   On a line of under about 2 Mbit/s, several reads at once may all be refused.

## Not audited

- Privacy against fine timing, and of searches and long retrievals. Of the page's queries, only that none reused randomness. One coalition was drawn for each scenario, in a library of about 20 stripes.
  [The threat model](../../docs/threat-model.md) lists the project's own tests of those.
- Every figure of speed or capacity, 600 retrievals a second, 100 GB and 1,000 machines. Slices and replicas on separate machines.
- Real hardware. The power cuts dropped what virtual machines had not synced, and tore no block. The machines' speed varied by a factor of two.
- Servers that lie selectively or accuse others; librarians and indexers that lie; floods of handshakes.
- A thief who brings servers of its own; new recovery keys; invitations.
- The expiry of earlier versions, and a full archive. Phrases, citations, ranking, and an index large enough to have two parts.
- In the page: Firefox, signing in through a provider, drawing a PDF, and searching.
- Scanning on a graphics card (`mixed_cell`). Libraries whose writes never settle, in which each name must be linearizable: three scenarios kept that at `0a00f56`.
- Upgrades, replacing machines, `doctor`, metrics, the package, and the tenant's rehearsal.
