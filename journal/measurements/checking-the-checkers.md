# Checking the checkers

A review made within the project, apart from the code, found two faults in our evidence at `88e7430`. The bugs that we plant
to test the checkers were in the product, and the checkers excused more than the promises do.

## Planted bugs were in every debug build

**What we believed.** The bugs sat behind `cfg!(debug_assertions)` and an environment variable, and a test showed that a
release build ignored them. We took "a release build" to mean "what people run".

**Why that was wrong.** The client is a library, and an integrator's `cargo run` is a debug build. So is any profile that keeps
debug assertions on. There, `LANTERNFOLD_PLANT=low-degree` handed the target to 4 servers, and nothing said so. The leaks also
stood between the lines that a privacy reviewer most needs to read.

| Option | Verdict |
| --- | --- |
| A cargo feature | Features are unified across a build, so any dependency, or `--all-features`, turns it on. The lines stay in the source. |
| A `--cfg` flag of our own | Nobody sets it by accident, but the lines stay in the source. |
| Hostile peers at the protocol alone | They can play a lying server. They cannot play a reader that leaks, which 8 of the 12 bugs are. |
| Patch files | They break whenever a neighbouring line changes or a file moves. |
| **Anchored edits to a copy of the tree** | Chosen in `499fd64`. |

Only the last was built; the others were ruled out by reasoning. An [edit](../../testing/planted/README.md) names a crate and a short
piece of text that occurs once in it. The copy is built once with every edit, and a switch picks the bug. All 19 tests that need
a bug or a librarian's stopping point passed in that build with their limits unchanged.

The price is a second build, and edits that can go stale. A test in the ordinary build reports an anchor that is gone. An edit
that still applies but no longer compiles, or no longer bites, shows only in `scripts/planted test`, which `scripts/test` runs.

## The checkers excused too much

**What we believed.** Every violation should be a proof, so wherever a history left room for an innocent explanation the checker
took it. We then read "no violations" as "the promises were kept".

**Why that was wrong.** An excuse that is always at hand makes the check empty. A library that refused half its readers for
overload had no violation. Where a history cannot tell, the person who runs the trial has to say what is claimed.

| Checker | It excused | It now requires | Shown by |
| --- | --- | --- | --- |
| History | Every refusal for overload, and every failed write | With `--within-capacity`, an outage for every failure. Without, the report says how many refusals were put down to load | `history/tests/histories/availability.rs`, and a throttled burst on real processes |
| History | A missed deadline, if any credential was throttled meanwhile | Real shedding | The same |
| Simulation | A failed write, while any librarian was out | Success, if one librarian was in order throughout | `simulation/src/excuses.rs` |
| Simulation | A slow refusal, while any librarian was out | 5 s, unless the write was sent to that librarian | The same |
| Audit | Failed writes with fewer than 3 replicas, or with any librarian out | Success with one librarian and 34 servers of each cell | `testing/audit/test_check.py` |
| Audit | Failed verification under overload, or in an outage | A refusal | The same |

One regression test replayed seed 1051, and became just one more seed whenever any timing changed. `simulation/src/cut_off.rs`
replaces it: the relay's links follow a script, so the partition always heals before the pin fails.

## The excuse hid a real failure

With the stricter rule, seeds 0 to 199 still passed, and we nearly concluded that the system was sound. But most seeds keep so
many servers out that writes have another excuse. A story that fails only librarians (`simulation/src/librarians.rs`) broke the
rule in two ways:

- A librarian that is cut off from the servers takes 2 s to give up. By then the writer's patience had run out, so it reported a
  refusal or an unknown outcome while a standby was in order.
- A librarian whose partition had just healed gave a new write the verdict of the turn that began during the partition, and the
  writer took that as final.

| Option | Verdict |
| --- | --- |
| Try each librarian in turn | In a real outage each takes 2 to 3 s, and the refusal is due within 5. |
| Have a librarian give up sooner when most servers are silent | A librarian that is merely short of processor would drop commits that were about to succeed. |
| **Ask the others, all at once, whether they hear from the servers** | Chosen. It takes one round trip, and in a real outage they all say no. |

Only the last was built. Each librarian now asks every server for its status once a second, so that it can answer. It had one cost,
[since removed](#writes-that-were-refused-late): when the register failed for all librarians, the first writes could be tried
on a second one, and were refused after about 6 s.

## A planted bug found a blind spot

When answers became sums of several widths (`fb8d425`), the wiretap went on passing, but no longer caught `unchecked-filler`.
Its liars added the damage meant for the last lane to every sum, also to those that do not hold that lane. Every seat then
failed alike, so the attack was no longer aimed and could not have found a leak. The damage now follows each sum's width.

## The changed tests, checked

Every change to a fault test or a checker since `88e7430`, and three earlier ones, had a check made within the project by someone
who had not written the change. It asked two things of each diff. Was the old test really wrong? And is the new one as strict,
excusing only what the promises do?

These were not as strict, and have been tightened:

| Change | What had been lost | Now |
| --- | --- | --- |
| `fb8d425`: a server that falls behind with 6 down | The test kept passing only because narrower sums do without two servers. The code that asks a busy server again had gone, so three such servers failed a retrieval. | A test with three failed. Busy servers are again asked once more, as a last resort. |
| `274e8b8`: six servers that hang | A limit of under 40 ms was raised to fit a wider margin for stragglers. | The limit is back. The wider margin no longer has the allowance for noise added to it. |
| `cbe0a70`: what a lie excuses | Any lie to any relay, even to a probe, excused every reader's failed verification, and such a retrieval could take any time. | The lie must answer one of that reader's own queries, and the 5 s apply. |
| `cbe0a70`: who holds a commit | Every hostile server counted as holding it. | Only one that acknowledges falsely does. |
| `d59ac81`: the history's checker | Unlike the audit's, it still let an outage excuse a failed verification, and never judged a write that ended in such an error. | Only a refusal or an unknown outcome is excused. |
| `fb8d425`: admission | Overload is now meant to queue, so the old limits were wrong. But two tests were left with no limit on the whole wait. | Both have the 4 s of the third. |
| `93b16df`: an old roster | The story was given readers that had the catalog, which dropped the case of a new device. | Both stories run. |
| `a161822`: librarians that die | Two runs, of kills and of power losses, became one mixed run. This had not been declared. | All three run. |
| The page with 7 servers down | A read in the first moment may rightly complete. But the refusal was then required only once the status showed the outage, whenever that was. | It is required 2 s after the fault (`f6aa015`). |

These were found sound:

| Change | Finding |
| --- | --- |
| `7600cfa`: what counts as destroyed | Stricter in each case, with the same faults and three tests of its own. |
| `8d29531`: SIGTERM | The old test raced the scan. The new one knows that at least 20 answers are owed, and still requires every one. |
| `3206fb1`: 2 s after a seventh server goes | The design of narrower sums grants this. The 2 s count to a retrieval's start, as the old rule did, and its bytes are still checked. |
| `d59ac81`, otherwise, and `939690a` | Stricter. The audit's excuse for writes in a declared overload was there before. The scripted story covers both seeds that it replaces. |
| `88105ec`: signed load | It removes an excuse, and two stories now also run with a lone relay. Two others rightly need busy servers. But they forge that load, and no test shows real servers reporting it under a real overload. |
| `499fd64`, `3b9d3bb`, `5d9729b`: planted bugs | The same tests, limits and rounds. They now run only in `scripts/planted test`. |
| `a8d4ced`: damaged files | The old test asserted the bug. The check of stray drafts did move to the simulation. |
| `2999e80`: liars | It drives the real decoders, over more mixes. Each seat is now aimed at in one width for each number of answers, and every seat is still compared. |
| `ddc2b1e`, `6748ca8`, `52de1ff`: long documents | Additions. A retrieval that is only told of a long document is still held to its snapshot and to the order of snapshots. |
| `bd85cd4`, `4f3f560`, `7bd7aff`, `b846025`, `d6c949c`, `da4240a`, `e23fe3b`, `9f07c3d` | They follow changed formats or interfaces. No limit or assertion is weaker, and the test of erased documents keeps its positive control. |
| `4a481b8`: cuts by `nft` | The same rules, in one batch. |
| `3c23ebc`: the page's outages | The same servers, signals and assertions. Its other tests were rewritten for a new page, and were not compared line by line. |
| The page's test of a rollback | Its first form expected what the system never promised. It now tries a rollback and a fork apart, and shows nothing of the document in either. The same edited PDFs go to the inspector that replaced the old drawing. |
| The audit, with long documents, liars and the reader in TypeScript | No limit is looser, and three rules are new. A liar excuses failed verification for 30 s, for direct readers too, so their correction is tested only elsewhere. Runs with `AUDIT_SLOT_BYTES` below the default carry a lighter load, and must say so. |
| `4d55efc`, `72c18d0`, `77c75bc` | New tests, corrected before their first commit. There is no earlier version to compare. |

A search of all the tests' diffs for changed numbers and dropped assertions found no other loosened limit.

The first run of the whole suite after these changes (`804ffbe`) had five failures. Two were the system's: the six servers above,
and [branches that the compiler had added](../decisions/naming-liars.md). In three, a test had been overtaken by a new rule (`83a6fed`, `282561e`).
A relay gives history only to people, so the caller who never reads is now a reader with a server's allowance of memory. A share that
changes operator needs a new sealing key. And the planted `one-mask` had stopped biting once masks depended on the width.

A later run (`f6aa015`) had a front grow by 82 MB under a flood of strangers, against a limit of 80. Twelve repeats gave 48 to 70 MB,
and 42 to 47 with one arena of the allocator, so the rest was buffers freed on one thread and taken anew on another. A new connection
now displaces the stranger with the longest unfinished pass once those passes exceed 4 MiB. Twelve more repeats gave 22 to 39 MB.

## The changes that came of that check, checked in turn

These too had a check made within the project by someone who had not written the change. It read each diff beside the product's
code, and ran only the two tests that it tightened.

| Change | Was the old test wrong? | Is the new one as strict? |
| --- | --- | --- |
| `83a6fed`, `282561e`: replies that are never read | Yes. Since `72c18d0` a relay refuses history to nodes, which `simulation/src/attacks.rs` tests. | Yes. A reader at 64 a second has the server's 64 MiB, and its 2,000 calls cost 100 of a burst of 320, so none is throttled. The limit of 100 MB is the same. But the first port, at 1,000,000 a second, failed with 1,135 MB, and was changed after it failed. That is within such a credential's allowance of 2 GiB, which [the limits](../../docs/protocol.md) now state. No test holds a node to that ceiling. |
| `83a6fed`: an operator of several shares | Yes. It passed a sealing key to another operator, which `a8d4ced` forbids. | Stricter. It requires that refusal, and then all that it required before. |
| `282561e`: the planted `one-mask` | Yes. The test is about one mask for all widths, which a fixed nonce no longer causes. | The wiretap's test is unchanged. But a fixed nonce alone now got past the wiretap and the server's test of masks, and it would reuse a mask when a relay sends a query twice. A new unit test fails with that bug. |
| `eb0625b`, `a1130f2` | They excused too much. | Stricter. Every edit narrows an excuse, restores a limit or adds a case. |
| `ba3ebb5`: the page's test of a rollback | In part. After a mere rollback a reader rightly sends queries for its own head, and is refused. | **No.** It had also dropped the requirement that no query is sent on a fork, where the page catches up before it asks. That is back, and passes in both browsers. |
| `ba3ebb5`: printing (not declared, and no fault test) | It left the size of the paper to the browser. | Yes. 330 pixels is the 30 to the inch that it had, on letter paper, and the bounds are the same. |
| `ba3ebb5`, `f6aa015`: the page's outages | Yes. 33 answers may decode for 2 s. | Yes, with the refusal required at 2 s, and at once with 9 down. |

Two faults of the system were found at about the same time, and each has a test that failed before its fix. A server removed the
damaged piece of a snapshot that had just been replaced, though its shard was not whole (`41afaa5`). And a reader whose catalog was
behind the head that another process had stored accepted a longer fork that left that head out (`c38db2c`), as the page once did.
The reader still cannot tell if it starts afresh from a later checkpoint, or if the one process that knew of the replaced head ends
before it has fetched the manifests.

## Writes that were refused late

Three entries had noted that a write could be refused after more than 5 s, and each time the seed that showed it had moved on.
`simulation/src/prompt.rs` lines the waits up on purpose, and all three of its stories failed. In simulated time:

| Trouble | Refused after | Cause | Fix |
| --- | --- | --- | --- |
| Too many servers out, and a slow register | 5.3 s, or 6.3 s with a silent librarian too | Each step of a commit found the outage by itself, after the step before had waited for the register. | A librarian gives up its turn as soon as it knows that too many servers are lost. |
| A register that answers nobody | 6.4 s | A standby still said that it was ready while its own call was overdue, so the writer tried it next. | After 1.5 s without a reply it says that it is blocked. |

We had believed that short limits for each step would add up to the promise. They did not, whichever we shortened. With three or
more librarians silent at once, a writer still spends 1.5 s on each, and so can pass the 5 s. That was [mended later](a-long-search.md#refusals-and-waits).

## The changes since `8ac5056`, checked

These were checked within the project by someone who did not write the change. The check read the differences in the existing tests up to
`e56cc38`, the two that `8d2e199` and `3b3cd3c` declared, and a list of the tests whose names had gone. It asked the same two questions.

Weaker than before, or unable to fail:

| Change | What was wrong | Now |
| --- | --- | --- |
| `bb2caf0`: linearizability where writes settle | The design did change. But a read counted as beginning with the earliest pending write, so one write in doubt excused every later read of that name, unless the snapshots' numbers gave it away. | A read that saw a write early counts as lasting until its acknowledgment, and none begins early (`4d6981f`). The new test failed before. |
| `a51c8d5`: a relay that alters the aim | It added an empty seat, which harms nobody. With `unbound-aim` planted, 0 of 32 retrievals failed. | It adds a column that only the last row lacks, and the bug is caught (`3ae8932`). |
| `e56cc38`: the page's traffic | The exact comparison now runs without settling. The usual page was compared for 4 of its 12 openings, without headers, printing or saving. | Both run all 12. The order of the pin and the aim, and closed connections, are still compared only without settling. |

Found sound:

| Change | Finding |
| --- | --- |
| `bb2caf0`: the old process tests, seeds and wiretap visits do not settle or follow | Their limits, faults and seeds are the same. But they no longer test the usual settings, which have one process test, 300 seeds and one condition of the wiretap. The tests of recovery do not settle either, which had not been declared. |
| `a51c8d5`: the exact test of coalitions | It covers the aim as well, with the same coalitions and the same planted bug. |
| `a51c8d5`: sealing | Three tests went with our own HPKE. A key for each query is the stricter demand, and the known answers still come from a second implementation. |
| `a51c8d5`: lies by aim, and the length of a query | An aim belongs to one reader, as a query did. The limit on length now covers the aim too. |
| `f8b5640`: the queue's tests (not declared) | Moved, with the same loads and limits. Only the number of first places follows the design. |
| `ee114e5`: a peak of memory that falls | The test was wrong, and its limits are the same. |
| `a506702`, `a9ca50e`: the operators' mistakes | New tests, whose final comparison is unchanged. |
| `ade6b17`, `2418e7e`, `c5c7a15`: sign-ins and origins | The design changed. The test of a shared computer replaces that of a reload. |
| `3b3cd3c`: a forged head in TypeScript | A retrieval may now pass it over. The device still stores it, still fails, and must still recover. |
| `f4e413d`, `5e0ba27`, `8d2e199`, and the proxy's way to know a retrieval | They follow formats or settling. No assertion changed. |

### What the long suites then found

All ran on one 32-core machine with a load average of 90 to 630, at `e56cc38` with the fixes below, unless a commit is named. The seeds, the fuzzing, and the tests of processes and
recovery passed. The changes to tests in this section, and the three above, have not had a second check.

- **After an upgrade the scrub rewrote every piece** (at `9581efa`). It compared each file with what it would write now, so an earlier format looked
  like damage, and the copy that an operator keeps would have doubled the disk. The test of upgrading noticed only because it had become slow enough. Mended in `a25c299`.
- **`sleep-in-the-pause` was missed** at a load of 190 (at `9581efa`). The tap slept for its 400 µs, and we think that it woke after the decoding. It now
  spins (`a41a8df`), and caught the bug in one run, at a load of about 100. That does not show that the change was the reason.
- **An export once ended without a message.** Every error of the command prints one, so a signal is the likely cause. The test of mistakes killed the ids in
  dead nodes' files, and that machine reused its 32,768 ids about every 45 s. It now checks whose they are (`85986b6`). That this killed the export is not proved.
- **The test of mistakes failed at a load of 375,** while setting up, before any mistake. Three libraries found too few servers, and one relay could not be
  reached. The logs were not kept. Seven searches of seeds ran beside it with 32 threads each, as they would on any machine. They now run first and alone.
- **The audit, with settling and slots of 16 KiB, broke a promise in 11 of 33 scenarios,** at a load of 250 to 630. No answer was wrong or stale. In 124 of the 126 cases the reader in
  TypeScript missed its deadline, in 98 during a long retrieval of its own, and the Rust readers beside it did not. Sealing 40 queries takes Node about 60 ms of processor
  since each has a key of its own, or a second for 16 slots. That is the likely cause, and it is not mended. In the other two, a reader without a relay failed verification 31 s after a third server began to lie.
- **The audit's checker had to follow the design** (`0a71055`). With its old rule, 30 reads missed a write that another reader had seen before its acknowledgment. The rule still holds without settling.
- **`replica_acknowledgments` passed** at a load of 300, so its one failure is still unexplained. A server with a full disk passes its pieces on from memory, so its siblings do not wait for it.

## The changes since `6d66ec2`, and those left over from before

This check was made within the project by someone who did not write the change. It read the differences in the existing tests, harnesses and checkers
up to `97041c4`, and a list of the tests and assertions that had gone. The tests that it tightened have not had a second check themselves.

Weaker than before, or excusing too much:

| Change | What was wrong | Now |
| --- | --- | --- |
| `18e73e7`: judging writes by the outgoing roster | The old checker was wrong. But the excuse lasted until the tenant had finished, even if every librarian had heard of the new roster. | It lasts while a librarian runs that has not. Of two stories in `regressions.rs`, one fails without the excuse and one with the wider excuse. |
| `5bf3b7d`: the tests of space keep no versions | The design did change. But they looked only at pieces, so deleted bytes could have stayed in a volume. | No disk may have a volume other than the log's. This fails if versions are kept. |
| `f8b5640`: a capacity of 47.7, not 52.7 | Probes do cost scans. But it took off all 5 a second, though an overloaded relay sheds some, and so 50 answers passed for more than the capacity. | Only probes that were scanned count. One relay answered 48.4 of 48.3, and four 50.7 of 50.5. |
| `321c44c`: the browser's history | Its state could be any number, and so a document's row. | The numbers must count on from the time of loading. |
| `e519120`: a sealing key of low order | Nothing showed any longer that the readers took that key. | Each reader must have used it. Both do. |
| `b55a645`: the audit's expired passes | Such a refusal could take any time. | It may not stall. It is still excused for the rest of a run once the device's clock has been a month behind. |

**Failures that this found, none of them mended by it:**

- **The test of a burst passes by its seed.** `e519120` kept draws of the dice that nothing needs, after `a_burst_of_twice_the_capacity…` had failed without them.
  That is choosing a seed. The same story on seeds 0 to 7, with one relay and with four, refused 1 to 8 of 439 retrievals as overload in 3 of 16 runs at `18e73e7`,
  and 2 to 8 in 4 of 16 at `6d66ec2`. So the fault is older, and [a burst is not always refused nothing](../decisions/one-queue.md). Without a relay, all 8 runs passed. [Since mended](../decisions/even-queues.md#the-burst).
- **Seed 51 with hostile nodes and open readers fails** at `581eff5`: a server told one relay 17 lies in 30 s and was not left out.
- Seed 23 with an index of the text failed once, because the busy machine had no more threads to give. The other families of seeds passed with the narrower excuse.

Found sound:

| Change | Finding |
| --- | --- |
| `3ae8932`, `a41a8df`, `85986b6`, `8cddae5` | The same limits. The first makes a planted bug visible, and the last compares more. |
| `4d6981f`, `0a71055` | Neither excuses a read for missing an acknowledged write, and each has a test of that. |
| `e8eac6e`, `741990e`, `aae58d4`, `e84ffcf`: what runs beside what | No assertion changed. But a planted leak was missed at a load of 300, so the wiretap's silence counts only on a quiet machine. |
| `aae58d4`: five attestations ahead, not one | The test needs the reader to take the thief's roster, which one attestation does not promise. Its assertions are the same. |
| `5bf3b7d`: the count of a write's pieces | The same limits without versions, and a new test with them. |
| `80c1bda`: restores in the checkers | `NotKept` is exempt from one rule and judged by another. The checks of disks and acknowledgments are stricter. |
| `e519120`, otherwise | The assertions that went were about a key that rosters and cards no longer have. |
| `6548288`: restarted nodes, and a lowered register | They follow `serve`. Lowering below an acknowledged write is a violation. |
| `c3e1e9a`: the doctor and the host's disk | The exact list of findings is still compared, for a disk both sound and full. Nothing now checks the words "Nothing is wrong". |
| `83d23cd`: the prefix `stop/` | All six stopping points have it. |
| `fe41ea2`: `--no-indexer` | It keeps the old workloads. So the old fault tests and the audit's old scenarios run without the indexer that `up` starts. |
| `8d3cb16`, `321c44c`, `9e21687`, `6c0047d`, `98b632c`, `c4437a5`, the known answers and the planted edits | They follow formats, commands or the page, or add cases. |
| `0a23b60`: a search that meets a newer index | No call before the first query can depend on whether an answer verified, and the later pin is now required. The cause of the extra call is likely, not proved. |
| Fewer devices on lines open at a time | It is before the measured time. |

## Running the suites side by side

`scripts/test` took 58 minutes on a busy 32-core machine, one suite after another. It now takes 19 on the same machine, also busy (one run each, the second with more tests). The target of 12 is not met.

We first started all suites at once. Every node starts a thread for each core, so the libraries together ran out of Linux's 32,768 process ids. And at a load of 300 the wiretap missed a
planted leak, which means that its silence would have been worth little. So each suite with libraries now gets half of the cores, and the wiretap and the planted bugs run last, by themselves.
The browser's tests of timing still run beside other suites. [A later entry](test-times.md) has today's arrangement and times.

The tightening in `0c4fc29`, the narrowed test in `0a23b60` and the audit's stricter rule for two outages have since been read by someone who did not write them. `0a23b60` no longer compares
the calls before a search's first query, which cannot depend on its answers. The others are as strict as before, or more so.

**Failing now and then.** Every test passed at `84e135b`. A second run of the same product code, from a clean clone at `3ce1472`, had three failures, whose causes were [found later](test-times.md#failures-that-came-now-and-then):

- `seeds_with_a_text_index`, seed 2: a read took 5.24 s, against a limit of 5. It had passed before, so these seeds do not replay exactly. [The index's random identifiers were why](a-long-search.md#replaying).
- `doctor::an_index_that_nobody_brings_up_to_date_is_noticed`: neither warning came, not even that of the clock.
- In Chromium, "a sign-in that has run out": the page's worker failed to fetch `zstd.wasm`, and the page then waited for its catalog for ever.

## Why there are two checkers

`testing/history` (800 lines of Rust for its checks) and `testing/audit/check.py` (340 of Python) both hold a record of reads and writes against the promises.
We weighed dropping one, by what each has caught.

| | The history's checker | The audit's |
| --- | --- | --- |
| Written | With the code, by those who wrote it | Apart from the code, from the documents alone |
| Sees | The Rust client, called as a library | The command, the reading room, the TypeScript reader and the page, from outside |
| Runs | Inside every seed of the simulation, every trial and the benchmarks | By hand, on a finished build |
| Caught | With the simulation's own checks, the bugs of [the simulation](../decisions/simulation.md#what-it-found) and of [the long search](a-long-search.md) | [`get` with several names](audit.md#the-third-round) waiting 28 s, reads refused after a jump of the clocks or while a stolen root key was replaced, and a TypeScript reader that one paused librarian stopped |
| Excused wrongly | A failed verification during an outage, and every refusal for overload | Two outages of 6 taken for one of 12, and failed writes while any librarian was out |

Most of what the audit caught came from its scenarios and its readers, and the other checker would have judged those records alike. So a second checker buys something narrower: a second reading
of the promises. The two have been wrong in different places, and one hole in the history's checker was found because the audit's no longer had it (`d59ac81`). They have also shared a hole, in
excusing failed writes, so two are no guarantee.

**Both stay.** With the history's checker alone, the audit would judge the code by its authors' own idea of what is excused. The audit's alone cannot serve the simulation, which checks thousands of
histories within one process. The price is that a change to a promise must be made twice, as with writes that settle (`4d6981f`, `0a71055`). Neither may borrow the other's code.
