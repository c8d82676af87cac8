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

Only the last was built; the others were ruled out by reasoning. An [edit](../testing/planted/README.md) names a crate and a short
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

Only the last was built. Each librarian now asks every server for its status once a second, so that it can answer. One cost
remains: when the register fails for all librarians, the first writes may be tried on a second one, and are refused after about
6 s where it was 3.

## A planted bug found a blind spot

When answers became sums of several widths (`fb8d425`), the wiretap went on passing, but no longer caught `unchecked-filler`.
Its liars added the damage meant for the last lane to every sum, also to those that do not hold that lane. Every seat then
failed alike, so the attack was no longer aimed and could not have found a leak. The damage now follows each sum's width.
