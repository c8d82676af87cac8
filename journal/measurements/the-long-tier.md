# The long tier, and failures under load

**`scripts/test --long` has still not run whole, nor as one command.** Its jobs ran in parts for an hour, on 8 cores of a machine whose load average was between 40 and 520.
Most had no quiet cores. They found no fault of the product, and one control that had gone out of date.

## What ran

The commit is `d5d8acfe` unless another is named. [The data](../../bench/results/long-tier.tsv) have each case and each file in Firefox.

| Part | Outcome |
| --- | --- |
| The Debian package with the release build, also under systemd. The wheel. The page's second build | Passed |
| The card, on the software driver | Passed. Its lints also at `add1c2a3` |
| macOS and Windows | Passed, also at `add1c2a3` |
| 26 files in Firefox | 25 passed at once, and one at the second run |
| 374 controls | 364 passed at once, and 5 later. 5 did not run, since they need the earlier program |
| 35 cases of open bugs, of slow fixed ones and of migration | 29 passed. The 6 that need the earlier program did not run |
| 32 open bugs that depend on timing, three times each | 8 showed their bug every time. 4 never did: 1176, 1780, 1892 and 2026. 20 did not run |
| All seeds, in 15 families | 7 families passed: a stolen root key, long documents on workers, lost root keys, workers, every disk lost in time, a text index, many relays. The others, and the replays, did not run |
| Planted bugs, and the upgrade under load | Not in this hour. All passed in a run by themselves just before it. The edits compile at `add1c2a3` |
| Counting the decoder's instructions in the release build | Did not run |

## After the last change

At `ba88806f`, all 15 families of seeds and the replays ran, and so did the planted bugs and the upgrade under load. The cases that need the earlier program passed at `75839968`.

**One seed fails, and is not mended.** In seed 55 of `seeds_with_look_ups_keep_the_promises`, a long read waited 5.6 s in an outage, where 5 are allowed. We did not trace it, and do not know since when it fails. The gate runs only that family's first 28 seeds.

    SEEDS=55 cargo test -p lanternfold-simulation seeds::seeds_with_look_ups_keep_the_promises -- --nocapture

## What failed

The second runs had four cores on which nothing else of ours ran.

| Job | First run | Second run | Cause |
| --- | --- | --- | --- |
| The control of bug 1029, for a backup's hash | No scene | Passed, once mended | Its write named no collection, which a member's now must |
| The control of bug 1101, for filled-in files | No scene | Passed | We had started it before the browsers' tools were installed |
| The control of bug 1155 | Over 150 s | Passed, in 82 s | Load: it is bound by the processor |
| The control of bug 1352 | 19 of 400 writes refused, after 8.9 s | All stored, in 2.9 s | Load |
| The control of bug 2181 | 40 s, of 30 | 12 s | Load |
| `firefox account.test.js` | In one of 15 tests the window for signing in never showed its form | Passed | **Not found.** The file ran four times as slowly, and the page gives the provider 10 s |

## Four failures of the gate under load

These failed in one run of `81a22fbb`, while other work took the load average to between 300 and 650.

| Test | Cause | How we know | What was done |
| --- | --- | --- | --- |
| A move between collections: "cannot use port 12192" | Not the load. The test claimed 48 ports, and its three librarians make 49. So did two other tests, and one of planned workers used over 80 | 12192 begins a block of 16, and the message asks for 49 | They claim 128 |
| `chromium long.test.js`: "the register does not respond" | A librarian gives its register 3 s, and a register in a file waits for the disk | With each of the librarian's syncs held up by 3.5 s, `put` said the same, with the same exit code. With 1 s it could not tell the outcome | Nothing: the refusal is right |
| Bug 1302's case: a receipt that was not shown to be held | Probably the 3 s that a librarian has for the proof. With no other librarian to ask, the writer then says that it cannot tell | By reading. In 24 writes with the servers paused for 3 s we hit the steps before and after, but not this one | Nothing: the writer was right |
| The wiretap's look-ups: no queries ahead within 30 s | Probably starvation: eight readers shared four cores at a load of 650. An open reader waits twice as long after each failure, up to 8 s, and discards its queries after a stall of 5 s | It failed in the same way at a load of 300 on crowded cores, and passed at a higher priority. Which of the two it meets is not shown | Nothing |
