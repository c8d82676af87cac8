# The audit's scenarios, and the tests of privacy that saw less

Work within the project on the rows K131 to K133, K137 and K140 of the list of loosened checks.

| Row | What was done | Test |
| --- | --- | --- |
| K131 | **Not explained, and not seen again.** [See below](#wire_of_several) | The audit's `wire_of_several`, `wire_cut_short` |
| K132 | All 52 scenarios reached a verdict. They found [bug 1800](../bugs/bug-1800-a-starved-node-reader-spirals.md) and [bug 1801](../bugs/bug-1801-overload-was-called-an-outage-again.md), which are open | [The audit](#the-audit) |
| K133, `Certify` | Replaced. Its count rightly follows commits, so Node's is held to its rule: one for each head that is queried, and never two. The page's test stops all commits, and counts | `text.test.js`, `following.test.ts` |
| K133, 64 bytes | Restored. Reuse is sought in every stretch of 64 bytes, and over the whole query | `reuse_is_found_wherever_it_lies_in_a_long_query` |
| K133, the ticket | Restored. Its length is random, and is still left out. Transcripts now show which queries share a ticket or have none, and one that goes with two aims fails the run. The wiretap compares their values | Planted: `reused-ticket` |
| K133, 100 ms | Restored, as 1 ms. The real indexer and search run on the simulated clock, where no machine blurs it | `each_round_of_a_search_…`. Planted: `records-after-the-pause` |
| K133, catching up | Added, with the page's poll for news where writes do not settle. A page that follows the library still has no such test | "a page that catches up as shipped …" in `traffic.test.js` |
| K133, a slow read | Added: its calls for status, and the page's for signs of life | `a_slow_read_asks_for_the_relays_status_…` and its planted twin; "a page that is kept waiting …" |
| K137 | Restored. The check raced with the tidying that long uploads cause, so it now comes before them, on every stage. It is repeated after the two are compared. Their only later uploads replace a full document in its own seat, which adds no waste to tidy | `Stage::ensure_neighbours` |
| K140, the page's traffic | Cause removed. [See below](#a-browser-that-stalls) | `traffic.test.js`, `text.test.js`, `privacy.test.js`, `following.test.ts` |

The planted twins were seen to catch their leaks. No leak was planted for the browser's and Node's tests.

## A browser that stalls

A page asks for a sign of life after 300 ms of silence by its own clock. If the browser stalls after the proxy has sent the last answers, that question comes after them, and the proxy cannot tell it from one that decoding caused.
The tests had excused some such questions, held slow replies for 400 ms, and made a visit up to four times.

Now the network worker's clock stands still while a call is under way, in these tests alone. It runs as usual while anything is decoded. Nothing is excused, held or repeated.
With the browser's processes stopped for 0.4 s about once a second, the old test of searches failed on that very question, and the new one passed.
Node's test of a follower failed in both of two runs on starved cores, once by a second `Pin` and once by a refusal. With that clock it passed 6 of 6.

Repeated runs showed one more race, in the test of a search that meets a newer index: in 2 of 3 runs the first page alone asked for proofs. A commit that erases the old index can fall into its search.
The librarian is now paused for both searches. They then send the same, and one `Certify` each.

**The cost.** These tests no longer meet late replies by chance. The two tests of a slow read meet them on purpose, but none times a question against a decoding on a real clock.

## The audit

All ran on the programs of `d2c05fb3`, with slots of 16 KiB but for `full_relay`. The first 14 runs had the development build, and the others the release. Two at a time shared 6 cores of a machine whose load was 100 to 400,
and until the 25th, compilers took a third to a half of those cores. `mixed_scans`, which needs a build for graphics cards, is not among the 52.

**In no run was an answer wrong or stale, a write lost, or a target told apart.** 45 scenarios kept every promise at every run, among them all four of colluding servers and `one_round_trip`. These did not:

| Scenario | Its runs, in order |
| --- | --- |
| `overload` | **Broken** three times by bug 1801, the last with the cores to itself |
| `restore_and_purge` | **Broken** by bug 1800, and with too few stories told. Broken by one first write of bug 1800. Kept with no other scenario beside it |
| `stolen_root` | **Broken** twice by bug 1800. Kept with no other scenario beside it |
| `lost_root`, `lying_front`, `greedy_reader` | **Broken** once each by bug 1800, and kept at a second run |
| `full_relay` | **Broken** by bug 1800, with no relay full. In three more runs every read and write completed, but 1, 0 and 2 relays of 3 were full. Kept with the edit below |

Nothing was fixed between the runs, so the failures stand.

After the later fixes, at `8ee6768b` and with the development build, `seventh`, `moving_outage`, `old_servers` (twice), `acknowledgments`, `wire_of_several`, `fork_longer` and `restore_and_purge` were kept.
The first two had failed once before that, by a mistake: the Node package was still that of `d2c05fb3`, which cannot read the new `Status`, so its writes failed.

### Edits

| Scenario | Edit |
| --- | --- |
| `full_relay` | Its gluttons are real readers, which now give a slow relay up before it turns them away. So its fault was staged in 1 of 6 tries. Going on for 40 s more staged it in 0 of 3, and was undone. Beside them, a caller that never gives up now repeats a retrieval, and the relay's own `Busy` is required. At 100 a second that filled 2 relays of 3, and at 300 all |
| `restore_and_purge` | It waits until six stories have begun. With fewer none is long and kept, and the auditor cannot show that it decodes ranges |

The edits of `95a1e200`, `a7439e46`, `783cbb0a` and `acbd5042` had had no review, and were read now. None loosens a check.

- `lying_front` keeps the librarian from the deceived reader, so that a replayed pin must still end in an error. That the turn to the librarian gives the right bytes is not checked there.
- `liars` disables another function. It would fail if that spoiled nothing, since `status` must name the liars.
- `greedy_reader` has more threads, and still requires that more was asked than allowed.
- The decoder of disks passes over what it cannot open. That could hide a purged version, but it must find kept ones in stripes, volumes and ranges.
- `coalition_patterns` leaves out all requests for news, as it did before. The tests of a follower and of catching up compare those.

## `wire_of_several`

Once, at `0912ad7b` and on starved cores, direct reads that were cut short differed by target, with p = 0.000005. That record was not kept.

| Runs at `d2c05fb3` | Visits | Cut short | Comparisons that varied | With p under 0.05 | Least p |
| --- | --- | --- | --- | --- | --- |
| `wire_of_several`, 6 | 540 | 0 | 65 | 3 | 0.014 |
| `wire_cut_short`, 4 | 720 | 363 | 32 | 1 | 0.013 |

Three more runs that shared one busy core ran out of time after 54 to 57 visits each, with no difference by then.

The table has what chance gives. By reading, `get` hashed all names before its first message at `0912ad7b` too, gave a list up only on refusals, and decoded nothing before it had disconnected.
Chance is an unlikely cause and not an impossible one: a whole pass makes some 450 comparisons, so about one pass in 450 shows such a figure at most. Runs of this size would miss a small or rare difference.
