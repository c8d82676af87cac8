# The last hard cases

## The problem

Of [eight hard cases](../measurements/reviewing-frames-the-door-and-moves.md#the-hard-cases-on-real-processes), four had not been shown: twelve slow servers, a burst on thin links, a first read through a relay that trickles, and many readers without a relay.

All figures are [the simulation's](../../testing/simulation/src/hard_cases.rs), of one run each: the real roles on a simulated clock, with 40 servers and three relays. A turn takes as long as 8 queries, or as its batch.
Nothing else takes processor time, so these are **not measurements of machines.** Cells are median / p99 in ms. No read was refused unless it says so. The tag `archive/rules-of-patience` has the longer stories that gave them.

## Thin links after a burst: mended

Six are paused, and seven links have twice the rate that they need for 20 reads a second. The control is 76 / 79. A burst lasts 2 s, and one of twice the rate leaves no trace. One of four times the rate takes the links 3 s to work off.

| Seconds after its end | Before it | 0 to 2 | 2 to 4 | 4 to 6 | 6 to 10 | 10 to 14 | 14 to 18 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Sums priced by the middle link | 98 / 116 | 1,265 / 1,762 | 170 / 749 | **529** / 862 | 227 / 890 | 180 / 414 | 134 / 350 |
| **By the fifth fullest of the best 32** | 98 / 116 | 1,265 / 1,762 | 139 / 749 | 135 / 265 | 140 / 422 | 116 / 280 | 109 / 179 |

The jam came back. Our reading is that it leaves the thin links looking unpunctual, so that a relay buys spares, whose sums go over five of those links. Only a full intake made sums dearer. Four liars cannot set the fifth fullest link, and so a jam on fewer is still not priced.
We also guessed that further sums were fetched too early. Waiting three times as long for them changed no figure. The new price has not run on many machines.

A review made within the project asked whether noisy links now suppress spares. It ran a copy of the formulas on 200 reads each, with delays of 5 to 50 ms at random on some or all links, and 34 to 40 servers.
The mean wait changed by 2 ms at most in ten of eleven cases. With six down and eight links at 50 ms, the occasional spare went, and the mean rose from 218 to 232 ms. That is calculated.

## Twelve servers at a fifth of their speed: missed

| A quick server's queries a second | Reads a second | The control | 8 slow | 12 slow | 12 slow, with one axis |
| --- | --- | --- | --- | --- | --- |
| 400 | 20 | 42 / 45 | 67 / 71 | 121 / 125 | 87 / 94 |
| 100 | 20 | 102 / 106 | 138 / 143 | 440 / 501 | 125 / 152 |
| 100 | 40 | 102 / 105 | 104 / 142 | 3,819 / 6,809 | 124 / 159 |

Decoding takes 32, so every read waits for four slow scans, whatever the relay chooses. That is five times the scan, and over twice the wait wherever the scan is over a quarter of it. Twelve such servers also carry only 12 / 5 / 4 = 0.6 of one quick server's rate, half of what 40 quick ones do.

Queries of one axis decode from 28, and meet the target here, where the library has one stripe and a reader's line is free. But a set takes 240 bytes a stripe, which is 4 MB for 400,000 full documents: 0.3 s at 100 Mbit/s and 3 s at 10, and 2.8 MB more for the relay to send (calculated).
It cannot go ahead as usual sets do, has no spare among the 28, and has no probes. So it stays for when few servers are whole. It would pay for a library of under about 50,000 documents whose slow servers are overloaded.

## A first read through a relay that trickles: missed

| The relay's kbit/s for this reader | 100,000 | 5,000 | 2,000 | 1,000 | 400 | 100 |
| --- | --- | --- | --- | --- | --- | --- |
| A new device's read of 256 KiB, with ten servers, in ms | 127 | 528 | 1,161 | 2,236 | 5,426 | 21,639 |

A paused relay costs 800. A new device cannot tell these from a slow line of its own. It could find out by asking a second relay for a fold's worth of padding, but that would nearly double every `get` on a line that is slow.
Or it could store its line's best time, which would leave the moment of a read on its disk. Neither was built.

## Readers without a relay: met below the capacity

Six are paused, the capacity is 95 a second, and 55 come through relays. Cells are those reads' waits.

| More reads a second | 20 | 30 | 38 |
| --- | --- | --- | --- |
| Through relays | 103 / 113 | 105 / 188 | 455 / 593 |
| Without | 103 / 109 | 104 / 114 | 109 / 131 |

At twice the capacity, with a third of the readers direct, 0.54 of the relayed reads and 0.58 of the direct ones were shed from the fifth second. The p99 of answers was 2,204, so [the door's target](refusing-at-the-door.md) is still missed there.

## Where each fault is

| Case | In the simulation | In the recorder |
| --- | --- | --- |
| Relays miss servers | `split_views.rs` | `split_views` |
| Thin links and a burst | `hard_cases.rs` | `thin_links` |
| Long reads that never rest | `ranges.rs`, `shares.rs` | The audit's `busy_neighbours`, with 256 slots |
| Six return empty | `shares.rs`, `rebuilding.rs` and the seeds | `disks`, `busy_neighbours` |
| Twelve slow servers | `hard_cases.rs` | `slow_servers` |
| A relay that trickles | `trickles.rs` | `trickling_relay` |
| A flood of uploads | `hard_cases.rs` | `busy_neighbours` |
| Many direct readers | `hard_cases.rs` | `direct_readers` |
| A slow disk | `slow_disks.rs` | `slow_disk` |

## The rules of patience: none deleted

We had expected small frames to make about 1,200 lines needless. Frames let a small call pass a long reply on one connection. But a reader's line is shared by all of its connections, a page's calls have no frames, and a device is still paused.
On the same branch, `WITHOUT=rule` leaves one rule out. Each was tried against 39 stories of slow lines, starved nodes and relays that are cut off.

| Rule | Without it |
| --- | --- |
| Bytes make an attempt younger, and put off the cap | Each fails `a_long_read_and_eight_plain_ones_complete_at_a_megabit_with_no_query_sent_twice` |
| A slot makes it younger | Fails `a_long_read_that_found_no_relay_leaves_a_slow_line_free_for_the_next` |
| One attempt at a time sends a large set | Fails `on_a_slow_line_one_set_is_sent_and_its_snapshot_is_chosen_afterwards` |
| A pause counts against nobody, and an attempt that it has spoiled is made again | All pass. They came with the clock that stands still, for devices that are paused |
| A forgotten request is sent again | All pass. It is for a page's dead connections |
| A full line excuses attempts and rumours, draws no second attempt, and puts off a roll call | All pass. They came with that clock too, or with split views, for slow lines such as [bug 1153](../bugs/bug-1153-a-slow-line-passed-for-an-outage.md)'s |
| The three rules of `full_line.rs` | All pass. They keep a full line from [hiding an outage](../bugs/bug-1445-a-full-line-hid-an-outage.md) |

That the stories pass shows little, since the simulation's own connections tell the line's clock nothing, and most of these rules came from faults on real processes. So they stay.
The last two rows are the candidates: leave each out, and run the bugs' cases on slow lines. `roster_fetch.rs` and the writer's rules were not tried.
