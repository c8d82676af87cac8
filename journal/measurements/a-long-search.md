# A long search of seeds

## The problem

The tests run 2,230 seeds of the [simulation](../decisions/simulation.md), and every change to a message gives each of them another run. About one
fresh seed in 700 failed, so a green run was partly luck. One known failure was a fork, and one family of seeds did not replay.

```
scripts/seeds run 10000..110000 > lines      # a line for each seed, over all eleven families in the tests' proportions
scripts/seeds summary lines
scripts/seeds run 11197                      # one seed, with its log
```

| Commit | Seeds | Failed | Machines | Duration |
| --- | --- | --- | --- | --- |
| `d7075b0` | 39,554 | 46, or 1 in 860 | 12 of eight cores | 19 minutes |
| `a96bfe1`, after the first fixes | 28,403 | 12, or 1 in 2,400 | 13 of eight cores | 14 minutes |
| `482c121`, [the last search](#the-last-search) | 100,000 | 28, or 1 in 3,600 | 16 of eight cores, then one | 27 minutes, then 6 |

All are measured, on libraries of up to 160 servers and 150 names. [The results](../../testing/simulation/results) have every seed's line. The first two were ended a little
early to save machine time, and both used the runner of `aa449f9`. The second also had the change of `0c55029`, and a sixth of its seeds left out the usual family.

No seed read wrong bytes or a stale snapshot, or lost an acknowledged write.

## The three worst bugs

**A fork.** A librarian stages snapshot 8, and another commits its own 8. The register is set back to 7, and the first one's swap then wins. It signed a second
head, which a lagging server took. None of these seeds met this again, but a story does so every time. We had believed that reading the servers before the register
was enough. It is not, since the register can be set back between the two.

| Option | Verdict |
| --- | --- |
| Ask the servers only after a slow swap | The staging before it can take any time, so no limit is safe. |
| Have servers report a rival when they stage | Only the second to stage hears of it, and the first may be the late one. |
| Have a forked server drop its head | If it is the others that were restored from old copies, its own is the true one. |
| **Ask a pin's quorum for their heads before signing** | Chosen, in `3e2fffd`. It costs each commit one round trip. |

Only the last was built. It finds any rival that was acknowledged. If the register is set back before the rival has reached the servers, nothing can tell.

**Writes stopped for good** (4 seeds). A swap was held up on its way. The librarian repeated it while the register was lost, and took that failure for the outcome. So it staged
another attempt, which lets servers drop the first. The register was recovered, the first swap landed, and the register now named a commit that nobody had. A swap now stays
undecided until the register is seen to have moved on (`72a60d6`).

**A false "no such version"** (2 seeds). A restore was refused because of a purge in the same plan, which was then never committed, or by a standby whose old catalog matched a register
that had been set back. A refusal that rests on a plan now waits until that plan is committed (`72a60d6`).

## Refusals and waits

Each has a story in `rare.rs`, `undoing.rs` or `prompt.rs`, or a row in the table of `hedge/tests.rs`. The stories were seen to fail without their fixes.

| Seeds | What happened | Now |
| --- | --- | --- |
| 11 | A restore that one librarian had left in doubt ended as unknown, though the next knew that the version was gone. | That refusal is final (`72a60d6`). |
| 7 | A newcomer without a relay asked a lost replica for the catalog, for 0.3 s a server. | Servers that it has just heard from come first (`72a60d6`). |
| 5 | A long retrieval was late or failed while connections were being reset. Each slot waited for a moment at which all 34 links were up. One of the five was traced to that. | A server that has answered counts (`72a60d6`). |
| 3 | A writer spent 1.5 s on each of three silent librarians. | The rule that it tries them all in turn is gone. After two it asks the rest at once (`72a60d6`). |
| 1 | For a reader that was far behind, a relay waited 1.5 s for silent servers to bring manifests that no server keeps. | It stops at the start of the log (`72a60d6`). |
| 2 | A reset made old keys pass for an outage, or restarted a retrieval for keys that it did not need. | Only silence counts (`72a60d6`, `9c73608`). |
| 2 | A hostile relay said `Expired` during a download, and then held the next pin for ever. | That starts nothing afresh (`9c73608`). |
| 2 | A librarian said that it reached the servers though it had not looked, or that it did not while it was committing through resets. | It goes by when it last heard from them (`9c73608`). |
| 1 | Asking for keys again and again passed for a download, and a read took 9 s. | It does not (`9c73608`). |
| 1 | A newcomer's checkpoint was removed while it fetched it. | It starts afresh, once (`9c73608`). |
| 1 + 3 | A quick download of 47 KB earned a reader 1.5 s beyond its deadline, reckoned at 8 KB a second. | It is reckoned at 16, below which a download counts as stalled anyway (`85ad93a`). A larger one still earns time. |
| + 3 | **Our own fix above** refused a writer that had been sent on late, to a dead librarian. | It goes on looking (`34b5cbd`). |
| + 2 | A server that returned took an old head from another that lagged, and looked for its history for 3.5 s while a commit waited. | It stops once it knows that the history is gone (`963e1cf`). |
| + 3 | A reader lacked some shares' keys, after a reset or because a silent server's sibling was never given its turn. | It asks again, and waits for the sibling (`963e1cf`). |

Counts after a plus are of the second search. The page's reader got the fixes for silent librarians, the hostile relay and the download's pace, without tests of its own.

In 2 seeds the simulation was wrong. It recorded the disks' contents as reads at a snapshot that the librarian's housekeeping had just replaced. It now does so before its last retrievals.

Three seeds were not mended. In two, a hostile relay used up most of each step's patience, and a second fault took the rest. In one, a server that was cut off from its
siblings offered a key that they had never been given, and the reader kept learning it anew.

## The last search

Seeds 111,500 to 211,499 ran at `482c121`. **Three of the 28 failures have been mended since, and 25 have not.** Those fixes and a few other changes came after the search,
which was not repeated. At this rate about half of all changes that give every seed another run will fail one of the tests' 2,230 (extrapolated).

| Seeds | What happened | Now |
| --- | --- | --- |
| 180328 | Writes stayed stopped after a theft of the root key. **Our fix for the late swap** had a standby repeat a swap that it had lost, once the register was lowered. Seed 47 of that family failed so too. | It forgets the swap on seeing the register beyond it (`d5cb59b`). |
| 144057, 168300 | After one slow pin, a reader waited 2 to 3 s for each later one before it tried another way. | At most 1.5 s (`510246c`). |
| 141757, 190653 | A hostile only relay said `Throttled` during a newcomer's download, and then held the next pin. We had closed this for `Expired` alone. | Not mended. Any new try should leave the phase of downloading. |
| 146777, 189132 | A hostile only relay drew a newcomer's download out to the deadline. In the second, a large reply to another call counted as progress. | Not mended. |
| 137429, 150625, 157946, 175704, 177983, 189146, 190882 | A hostile relay used up most of each step's patience, and another fault took the rest. | Not mended. The limits of the steps add up to more than the deadline. |
| 170005, 174320, 197766, 204471 | A reader without a relay had keys that some sound servers could not open, or none for them. It then waited 3 s for servers that were behind, or learned the same keys again. In three, the library had several slices. | Not mended. |
| 113011, 137720, 197644, 211042 | A long retrieval that began in an outage ended after 5.0 to 5.4 s. | [By design](../decisions/long-documents.md) its deadline moves while slots come. The check was left at 5 s. |
| 143494, 153740 | A replica fell silent just after a reader had heard from it, and was asked for history server by server. | Not mended. |
| 126167 | A reader's checkpoint was removed while a hostile server held it up. | Not mended. |
| 155530 | A write was refused just as an outage moved to other servers, and its writer had no librarian left to try. | Not mended. |
| 189762 | One reader saw a write that was not yet acknowledged, and another then did not. The run had added a replica. | [Replicas do not promise that order](../../docs/trial.md), but the checker goes by the first roster. It was left so. |
| 138149 | A read missed its deadline while the only relay was cut off and then killed, with 6 servers out. | The cause was not found. |

The causes that are not mended were read from each seed's messages, and no fix has confirmed them.

Some stories are near their limits too. On eight other sets of dice, that of the long retrieval under resets failed three times, when a reader without a relay took 3.1 to 3.7 s
against its limit of 3. Without its fix most of its retrievals take 3 to 5 s. Another story passed only by its seed, since its fix had missed resets during a handshake (`0528cc1`).

## Replaying

The index's writes drew their own ids, which go into a manifest's hash. Their caller now chooses them, as for other writes. The runs with a thief did not replay either, since their
readers chose a home at random. `a_seed_replays_exactly` now covers every family. The read of 5.24 s that first showed this cannot be replayed. It was a plain retrieval,
and only a download lets one of those pass its deadline by so much.

## The cost of a seed

| Build | Processor time for 16 seeds |
| --- | --- |
| The tests', at `d7075b0` | 46 s |
| The same, with `mimalloc` | 35 s |
| A release build, with `mimalloc` | 30 s |

That is one run each, side by side on a busy machine, and the first had other dice. On the separate machines a seed went from about 2.7 core-seconds to between 1.9 and 2.1. A third of what is left is
signatures and sealing. We did not make those cheaper, since the product would then need a switch that weakens them.

## Later searches

Both were ended early, on a busy machine, and the product has changed since.

| Commit | Seeds, from | Ran | Failed |
| --- | --- | --- | --- |
| `91614a8` | 700,000 | 13,203 | 701836 ([bug 491](../bugs/bug-491-a-late-doubt-after-a-receipt.md)) and 711207 ([bug 494](../bugs/bug-494-a-hostile-server-holds-up-a-newcomer.md)) |
| `74c6559` | 720,000 | 2,436 | 721789 ([bug 495](../bugs/bug-495-a-resumed-relay-reads-through-an-outage.md)), and 720530, in which a read took 5.1 s in the family of long documents. That was not traced |

No seed read wrong bytes or a stale snapshot, or lost an acknowledged write.

## After the redesign

The aim was 20,000 fresh seeds after the last change. **That was missed: 20,376 ran, but only 1,561 of them on the final product.** A seed's number decides its family, so those did not reach `hostile`, `hostile-and-open`, `long-documents`, `many-relays`, `open-readers`.
The search had only the idle time of one shared machine, and paused while other tests kept time. The first seed was drawn at random.

| Commit | Seeds, from | Ran | Failed |
| --- | --- | --- | --- |
| `7818ce40` | 6,988,800,000 | 9,174 | 6988808654 |
| `d65990f6` | 6,988,810,000 | 8,663 | 6988814790 and 6988815470 |
| `8d98d551` | 6,988,840,000 | 978 | None |
| `8edf7019`, the final product | 6,988,860,000 | 1,561 | None |

No seed read wrong bytes or a stale snapshot, or lost an acknowledged write. In all three failures a read waited over 5 s while too many servers were out.
That is [bug 860](../bugs/bug-860-a-read-that-had-pinned-stalled-in-an-outage.md), which is open.

[The results](../../testing/simulation/results) have every seed's line. Seeds that were under way when a search was stopped have none, and are not counted.
Most of the first row ran with [the cheaper simulation](../decisions/a-cheaper-simulation.md) of `7d081dc0`, which is otherwise the same.
