# What the audit found

> **The first four rounds cover the code up to `4b024ca`.** A review of `88e7430` then found what they had not, including
> [a leak that broke promise 1](../decisions/two-halves.md) and [excuses in the audit's own checker](checking-the-checkers.md).
> [docs/promises.md](../../docs/promises.md) has the newest verdicts.

The audit was made within the project, apart from the code: it is no third party's. The auditors had the documents and the
programs, but neither the source nor our checkers. They wrote their own
(`testing/audit/`), and [docs/promises.md](../../docs/promises.md) has their verdict on each promise. Separately, someone who had not
written the code read it, and checked each change that anyone had made to a fault test of their own.

## The first round

None of the four promises was broken in 22 scenarios. It found:

| Finding | What we did |
| --- | --- |
| A library restored whole from old copies of its disks stops for good at the first read by a device that has seen a newer snapshot | Kept, and now explained in the operators' guide, with a way out. Servers could ignore a head whose manifest nobody has. They would then give the lost numbers to new snapshots, and a library that has lost acknowledged uploads would look healthy. |
| Its message blamed the device, even a new one | Reworded |
| If every relay is cut off from the same 7 servers, a reader who could reach them is refused | Kept. A reader cannot tell that from a real outage, in which asking directly would only add load past the relays' admission, and show the servers who is asking. `--direct` gets through. |
| "Overload is refused at once" was untrue on one starved processor: 1-2 s was usual, and 5.7 s the worst | The claim is gone. [overload.md](../decisions/overload.md) has the figures. |
| The README's commands failed when pasted, as `put` ran before `up` was ready | Rewritten |
| `status` called a relay behind; a full disk's message did not say whose it was; nothing said which cell holds which slice | Mended |

## The second round

After those fixes, at `2985623`, it ran again in full, and also on 40 one-core machines with 5 GB under partitions and
real power loss. The four promises held. It found that the operators' rehearsal failed when pasted into a shell with a
release build: retiring a cell came half a second before readers would accept the new one's pins, and the script then
stopped the old cell anyway. Our own tests of the guide had passed. `tenant publish` now waits for that, and the audit
on one machine was repeated. At first only pasting the guide into a release build failed without that fix. A test on a paused
clock now does (`a_cell_can_be_retired_right_after_its_successor_became_ready`).

It also found three of the first round's own checks too lenient, and tightened them (`254af9a`).

## The third round

It was made on one machine, with 29 scenarios: 49,800 reads and 6,984 writes at `67e5e49`, then 59,923 and 8,886 at
`d117e95`. 28 scenarios kept their promises, and the checker noticed 20 of 20 doctored records. It found two things.

**`get` with several names broke "refused within 5 s"** (`several_names`). With 7 servers down each name waited 1.4 s for
a refusal of its own, so 20 names took 28 s. Now an outage or a deadline ends the list: what was fetched is saved, and the
other names are reported as refused. Overload and a rate limit often pass in a moment, so it takes two of those in a row.
A missing document or a failed verification never ends it, since where the list stopped would then tell of its names.
In one run of the scenario before and one after, the longest wait with 7 down fell from 7.7 s to 2.0 s. The test is
`an_outage_refuses_several_names_after_one_try`.

**The first `cluster run` on a librarian's host exited with 1 unless etcd was up within 3 s,** though hosts start in no
particular order. It now waits up to 5 minutes and says what for
(`a_librarians_host_that_starts_before_etcd_waits_for_it`).

## The fourth round

It came after the last fix, at `4b024ca`, and found no broken promise. First it tightened one check of the third round's: after a
`get` of several names, exit code 3 had passed for the refusal of a name that was neither delivered nor missing.

| Where | Reads | Writes |
| --- | --- | --- |
| The 29 scenarios, on one machine; the checker noticed 20 of 20 doctored records | 61,297 | 9,065 |
| 3 replicas of 5 GB on 40 two-core machines, under partitions and real power loss | 32,754 | 2,837 |
| One cell on the same machines | 34,317 | 3,060 |

Each was run once. With 7 servers down, a list of names was now refused within 2.1 s. `scripts/demo` and `scripts/test` passed on
a clean clone, and the operators' rehearsal in 3 runs of 3.

The replicas were to have 120 machines, which could not be had, so each of 40 held a different share of each cell. With one cell,
7 writes were refused just after a partition had healed: the returning member of etcd forced an election, which took about 4 s.
That breaks no promise, and is listed among the limits.

## What reading the code found

| Finding | Commit, with its test |
| --- | --- |
| At a start, a piece's file that merely could not be read was deleted as damaged. A wrong owner after a restore could have emptied every server | `920b914` |
| A stopping node's last replies could be lost to a reset | `0a05e4c` |
| A failed download of the catalog went on showing as under way | `a8775a1` |
| A revoked librarian's key could still move servers to a forged head | `36770ff` |
| Given several names, `get` and the reading room looked the later ones up where that could be timed | `89b090a` |
| `up` in a folder that held somebody's `reader.toml` or `tenant.toml` replaced it, and its secret key | `b897c24` |

## Tests that had been loosened

The check of changed tests was worth more than we expected. Two checkers had come to excuse a slow write whenever any
librarian was in trouble, and the simulation's runs had been shortened to save time. With the excuse narrowed to writes
whose outcome is in doubt (`885cd5e`, `68f9140`) and the runs restored (`a06dcdb`), 4 seeds in 1,000 failed: refusals took
5.05-5.7 s. The writer was fixed (`2ae3bf0`), and that uncovered one more bug (`8ede10e`). [simulation.md](../decisions/simulation.md)
has the rest.

## The fifth round

A new auditor added long documents, titles, the TypeScript reader, liars, bursts and unreadable files, and made three passes of 33 scenarios with
slots of 16 KiB on one busy 32-core machine. The last, at `58aca15`, broke no promise in 74,275 reads and 11,273 writes. The first found that
servers removed a damaged piece of a replaced snapshot too early (`41afaa5`). It also had 3 writes refused with 6 full disks, for a cause that is
still unknown; [the verdicts](verdicts-until-4d0bcc67.md#failures-in-the-earlier-passes) have the evidence. Nothing ran on separate machines, and the records of these passes were not kept.

Four failures were mistakes in the audit's new code, which was then changed. Someone else checked the first three changes.

- The first liar was a server whose shard was damaged in memory. Such a server finds that itself in about 13 s and falls silent, so the limit of
  30 s could never have been passed. The liar now skips the masking of its sums, which it cannot notice.
- The recorder kept only the end of a long error message, and so lost the words that reported an outage.
- One claim about a replaced piece was made before the 8 s for which servers keep it.
- With small slots, `full_relay` did not always fill the relay, and said so. It has its slots of 256 KiB again.

## The second check of `full_relay`

That last change, `eedcfe9`, was made after a failure and went in unchecked. Someone who had no part in it has since read it. **Verdict: the test was wrong, and
the changed one is as strict.**

- The scenario was written for slots of 256 KiB (`05ace61`). The setting that shrinks them came with `d88770e`, 12 minutes before the change, which only undoes it for this scenario.
- No limit, duration, load or claim changed, nor did the checker. The claim that the relay was really full still stands in every round, and larger slots make the other readers' task harder.
- What failed, by the auditor's account, was that claim: the fault had not been brought about, so the run showed nothing either way. That record was not
  kept, so we cannot confirm that nothing else failed in it.

## Claims that went beyond the evidence

A review of `8ac5056` found several, now corrected. We had called the burst promise kept on a small test that agreed with us, although the one full-size burst did
not. We had called a scenario kept because it passed when run again, which our own rule on fault tests forbids. The changelog stated as fact what only the
simulation had shown. Two figures in the capacity guide had come from an earlier build and from arithmetic rather than from the data. In each case the journal or the
raw data had it right, and the summary lost the qualification.

## The sixth round

A new auditor added seven scenarios, for restoring and purging, searching the text, and changes of sealing and root keys. A trial of 33 scenarios at `49ffdea` found:

| Finding | What we did |
| --- | --- |
| `restore --writer`, run again after it was killed, ended before the first run's writes had settled. For a moment followers still read the thief's bytes | `aae58d4` |
| With 6 down, reads were refused just after the servers' clocks jumped, which erases their sealing keys | `97041c4` |
| Replacing a stolen root key failed every read for 6 s, as a failed verification | Not mended. The guide warns of it |
| The TypeScript reader missed its deadlines on a starved machine, and once was refused in 1.3 s for no known reason | Not mended |

The full pass, at `e326395`, kept every promise in 44 of 48 scenarios, with no wrong or stale answer in 119,360 reads. [The verdicts](verdicts-until-4d0bcc67.md#what-failed) have the other four,
and this time [the figures](../../testing/audit/results) were kept. Three of the four may be starvation. We cannot say so, because the pass shared its machine with the project's other tests.

The checker had a hole. It counted all the servers that were down at any time during a read, so one that took 27 s and spanned two outages of 6 was excused as if 12 had been down.
It now asks how many were down at once, and that turned one verdict. Nobody else has checked this change. The new `searching` failed at first because the recorder called both readers wrongly.

## The seventh round

This one had full slots, quiet machines, a library spread over 18 of them, and browsers. [The verdicts](verdicts-until-4d0bcc67.md#failures-in-the-earlier-passes) list each failure with its cause, and
[a hostile review](../../testing/audit/results/hostile-review-d7075b0.md) found ten more faults.

**We had blamed starvation for three failures of the sixth round, and on quiet machines two came back.** One was a real bug, which a stopped librarian brought about every time. The other was the audit's own tracer.
The third was starvation, but it showed a limit that any slow phone would have met. Tracing the reader's calls found each cause within minutes, where we had been guessing.

Four of the faults were in the TypeScript reader alone, each where it departs from the Rust one: which head a second try takes, how long an upload may be silent, when the search for a librarian ends,
and how a slow device's progress counts. Shared constants and known answers cannot catch those, and the simulation runs only the Rust reader.

Two of our own mendings were wrong at first:

- Letting a head under a thief's roster count until the second roster also let in heads of earlier thefts, and a forged one that could have made a new cell pass for informed. That could have been a stale read.
  A second reader of the change found both, by reading. Neither the audit nor the simulation had.
- A slow device's second try at a long document got only 1.5 s, since it began past the deadline. We put its test's first failure down to a busy machine. It failed again, and half a second of delay at the relay then reproduced it.
  Mending that was not enough: on a machine that was 90% busy, the audit still had such a read refused in 4 runs of 8. Sealing all 16 sets before the pin is the next thing to try.

Writing one test also showed that Node's `fetch` can stop heeding its signal, so that a reader waited on a silent front long after it had given up. We suppose that the signal is lost when memory is collected. The reader now cancels the reply itself.
