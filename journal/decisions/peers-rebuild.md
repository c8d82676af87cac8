# Peers rebuild for a wiped server

> **Superseded in part.** A crowded helper no longer refuses. Rebuilding has [a share](one-schedule.md) of its time, and a stripe is [fetched once](rebuilding-once.md) for all who lack it.

## The problem

A wiped server rebuilt 4 MB a second, which is 17 minutes for a full shard, with [one spare fewer](reading-from-28.md) all that time. The aim was 100 MB/s without doubling the readers' p99.

Nearly all of that time was rest. A piece takes 24 others, and the server allowed itself 120 MB/s of those, so its ceiling was 5.

## The options

| | At 100 MB/s, computed | |
| --- | --- | --- |
| A faster pace, and more pieces at once | 19 Gbit/s into one server, and 62 MB/s from each peer, whose account allows 16 | Not built |
| Partial sums along a chain | 0.8 Gbit/s into it | Not built. A partial sum cannot be checked, and with 4 liars among 33 peers 0.3% of chains are clean |
| **A peer rebuilds a piece and sends that alone** | 0.8 Gbit/s into it, and 62 MB/s into and out of each peer | Every input and every result is checked against the root |

## The rules

A review made within the project attacked the design on paper.

| Danger | Answer |
| --- | --- |
| A peer lies or stalls | The server's own repair goes on unchanged, from the other end of the backlog, and waits for no helper. Whether a piece is lost is judged by that alone |
| A hostile server makes a peer fetch 24 times what it asks for | The helper sets the pace: 80 MB/s for all callers together, charged as a full piece before the work, whatever the root. Hostile callers can still take most of that from an honest one |
| Readers need the processor | A helper refuses while its scan is crowded. Servers still hand out their own pieces then |
| A slow line | A helper rests for as long as the piece took. That was not tried on a capped line |
| Peers all fail at the same lost pieces | They get none that has failed, and none at all unless the server's own last piece had to be rebuilt and could be |
| A piece comes after a purge | It is kept only if it is still lacking |
| The shard does not fit in memory | No more are asked for while 512 files wait for the disk |

The archive and the wide rows go the same way, after the shard. No test or measurement has a backlog of those.

## What it gained

By the simulated clock, 1,000 pieces on a distant server take 47.6 s alone, and 3.1 s with peers, of which two lie and two stall. That was before helpers rested.

`bench/rebuilding`, with all 40 servers on one machine of 32 EPYC cores without GFNI. Each row is three runs, and the time is from the start of the process until it is ready.

| | Documents | Reads a second | MB/s | The readers' p99 in ms, usual and meanwhile |
| --- | --- | --- | --- | --- |
| `7818ce40` | 8,000 | 15 | 4 | 93 and 105; 108 and 124; 104 and 99 |
| With peers | 40,000 | 3 | 42 to 61 | 436 and 681; 437 and 498; 407 and 559, each of about 50 reads |
| With peers | 40,000 | 15 | 35 to 54 | **439 and 933**; 588 and 876; 661 and 927 |
| With peers | 40,000 | 40 | 22 to 27 | 687 and 740; 750 and 769. The third run ended before a server was ready, so that one had under 23 |

No read was refused or wrong in the runs that gave figures. **That is about ten times as fast, and the aim is missed:** the rate is half of it, and in one run the p99 was 2.1 times the usual.

## The roofline, and what is left

The pace allows 39 × 80 / 24 = 130 MB/s, or 110 with 6 down. With the rest after each piece, 100 MB/s also needs a helper to finish one in 51 ms.
On one machine it means 2.4 GB/s through TLS and the hash, on the cores that scan. A development build without that rest made 19 MB/s on 3 busy cores, in one run, and its readers waited 2.6 times as long at the p99.

We took no profile. We suspect that rest, the process's start, and at the higher loads helpers that were crowded. The rest's own cost and gain were not measured, and nor was anything on separate machines.
A library whose servers are all crowded rebuilds as slowly as before, and several wiped servers share the helpers' pace.
