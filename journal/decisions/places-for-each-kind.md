# Places for each kind of query

## The problem

Among [ten million documents](../measurements/ten-million.md), half of the peak was an overload of searches, and half of all plain reads were refused for it. Their own scan had room.
147 long reads were neither served nor refused in 30 s. The traces and the code show these causes.

| Cause | Evidence |
| --- | --- |
| Searches and plain reads had one queue, at servers and at relays. Ranges on workers had none | A plain read's scan took 120 ms at the median server, and the read 1.6 s at its relay |
| A search was late after 1.5 s, and went to a second relay. That relay's own queue was short, so it saw no reason to hold a hedge back | 300 sets a second where 180 were due |
| A set that was refused was made anew every 100 ms, for 1.5 s, at each relay. One that timed out sent the whole search to up to five relays | A search sent 6.7 MB, and 1.7 when all was well |
| A range that was turned away left the reader with one range at a time. Each then took a whole pass, and put the cap off by 16 s | Those long reads that ended took 23 s at the median |
| One of 72 relays carries five sets a second. Its queue must grow by 32 to stand | Refused searches took 4.6 s at the median |
| One forecast served for hands, of 230 ms, and for other blocks, of 10. Both took the documents' toll | 201 sums for a set where 68 decode, and a second round trip for 31% |

A server's hedges to its workers were already bounded, at a tenth of its scans. A relay asks a server that was busy only once more.

## The design

- **Each [kind](../../crates/protocol/src/burden.rs) has its own queue** at relays and servers, with the same rules and [its own limits](../../crates/net/src/queue/kinds.rs). A server's look-ups keep the queue that they had.
  A search's later rounds are other kinds than its first, so one that has been let in is not shed behind new ones.
- **Servers judge the load, and doors act on it.** A server sees all queries. Its status, which every relay asks for twice a second, says of each kind whether it is *slow* (one has been there for half a round) or *full* (over 32 wait in its small lines, and one has for 200 ms).
  A relay goes by the 32nd best server, and never by one of the 4 worst. While they are slow it refuses hedges, and while they are full all that is new.
  Plain reads are never called full: their doors see enough of them, and must hold a burst.
- **A credential that began within 0.75 s may bring the rest of its work.** To shed half of all sets would serve one search in 64.
- **Readers ask again in [waves](../../crates/client/src/network/waves.rs),** and only while each brings something, for at most 10 s. Ranges that share a pass do the same, and are not narrowed to one. A round by hands is late after 3 s.

A server's ranges start with 1,536 places. Places grow by what finishes, and the peak needs 1,000 before the first has.

## In the simulation

[`floods.rs`](../../testing/simulation/src/floods.rs) has the real readers, relays and servers, with 2 of 10 paused and 20 plain reads a second. Each kind has a scan of its own there, so it shows the queues and not the processor. Parts and waits are from the fifth second of 14.

| Offered, of the capacity | Served, of it | Readers sent, of what was due | The longest answer, and refusal | Plain reads' median / p99 in ms, where alone they take 86 / 90 |
| --- | --- | --- | --- | --- |
| Searches, twice, through 16 relays | 1.03 | 1.5 | 2.2 s, and 47 ms | 85 / 90 |
| The same before | 0.58 | 7.5 | 10.9 s, and 10.7 | 276 / 2,093, and 63 of 280 refused |
| Searches, three times, through one | 0.88 | 1.0 | 4.0 s, and 4.4 | 88 / 94 |
| The same before | 1.27, much of it after the flood | 3.7 | 17.2 s, and 6.0 | 141 / 1,624, and 186 refused |
| Long reads, twice, through 16 | 0.68 | 2.1 | 4.2 s, and 3.9 | 86 / 91 |
| The same before | 0.29 | 3.4 | 23.2 s, and 23.0 | 86 / 89 |

Each row is one run. No plain read is refused now, and at 0.9 of the capacity nothing is refused or sent twice. The changes were not timed apart.

## Bytes

With 6 down, two sums from each server are the least that decode. A sum has 43.7 KB. By calculation, one server sends this at the peak.

| | Sets a second | MB/s with two sums | With as many as were bought at a light load |
| --- | --- | --- | --- |
| Plain reads, and the first parts of long ones | 600 | 52 | 160 |
| Searches: six sets by hands, three of records, and a look-up | 540, and 60 | 51 | 139 |
| Ranges | 400 | 35 | 91 |
| Look-ups, which keep their six sums | 600 | 10 | 10 |
| **All** | | **149** | **400** |

The rented links carry about 200. So with 6 down there is room for one more sum in every other set, and **no pricing can keep well under the link.** With all 40 up the least is about half.

- Each kind has its own forecast, and only plain reads bear the toll.
- Sums bear a *surcharge*. A search buys its one wait six times and a long read 16 times, so their price is that many times the usual. And it rises with the sixth power of what servers say that they send: it doubles at 120 MB/s.
- Tolls are divided by that same factor. A server counts the wait on its workers' links as its own, so a jam there looks like slow servers, to be spared by yet more sums.
- A late answer is waited for as much longer as the surcharge, which is at most the median server's wait, or 0.5 s.
- The surcharge is also due on what a second round trip is likely to fetch. Otherwise two servers that are always late would cost both the wait and the sums.

The example `gathering` runs the real gathering against [modelled servers](../../crates/net/tests/fleet/mod.rs), so these are **not measurements.** 6 are down, a few take up to 1.85 times as long, and other kinds leave 103 MB/s of each link. Each cell has three seeds.

| Scene | Median / p99, ms | MB for a set, where 3.0 decode | The most that a relay's answers lag, ms |
| --- | --- | --- | --- |
| 600 plain reads a second, as before (`full-untold`) | 225 to 245 / 349 to 426 | 5.0 to 5.1 | 46 to 49 |
| With the surcharge for what servers send | 223 to 234 / 364 to 472 | 4.0 to 4.2 | 13 to 30 |
| With that and smaller tolls (`full`) | 238 to 253 / 410 to 551 | 3.4 to 3.8 | 9 to 40 |
| 1,000 a second, where links to workers fill first, as before (`workers-untold`) | 205 to 233 / 361 to 377 | 4.9 to 5.5 | 12 to 35 |
| With the surcharge | 184 to 211 / 282 to 362 | 4.4 to 4.8 | 13 to 21 |
| With that and smaller tolls (`workers`) | 181 to 202 / 283 to 330 | 4.2 to 4.5 | 12 to 23 |
| 360 sets of searches, priced as before (`sets-as-plain`) | 518 to 579 / 711 to 951 | 7.3 to 8.1 | 17 to 24 |
| With the surcharge alone | 531 to 587 / 710 to 868 | 6.1 to 7.3 | 11 to 21 |
| With that and no tolls (`sets`) | 688 to 800 / 942 to 1,229 | 3.3 to 4.0 | 2 to 10 |

So in the model the peak comes to about 65 MB/s of plain reads and 64 of searches. With ranges like those, and the look-ups, that is 183. A link that fills still makes sums dearer by itself, as before.
Smaller tolls cost a little time where the links would have sufficed, and save it where they fill.

With only 70 MB/s left for the searches' sets:

| Option | Median, ms | MB | Lag |
| --- | --- | --- | --- |
| The surcharge, and tolls | 579 to 707 | 5.6 to 6.1 | 99 to 158 |
| **No tolls** | 696 to 801 | 3.3 to 3.8 | 3 to 10 |
| That, and the price of a full link six times too | The same | The same | The same |
| That, and a surcharge of up to the 32nd server's wait | 749 to 816 | 3.0 to 3.4 | 2 to 5 |

Searches wait about 130 ms longer for it. The lag that they no longer cause would have been every plain read's.

## Finding the blocks

For each round the device numbered 1.4 million keys anew, and then read them all once for each of 24 names. It now keeps the index as it is. Blocks have consecutive keys in consecutive slots, so one pass finds the runs, and each run is tested for all 24.
With 58,600 stripes, and a run for each, that took 31 ms of a thread's time in place of 159 to 182. Those are three turns of ten each, in the optimised dev profile, on a machine whose load was about 80.

## What a review made within the project found

The first three are stories in `floods.rs`, each of which failed before its repair.

| Fault | Repair |
| --- | --- |
| A flood through one relay shut every door. Beside twice the capacity, 5 of 14 searches through other relays were refused, although their lines had room at the servers | Lines that have over a quarter of the places make a server only *crowded*, which shuts just the doors with over 32 sets under way. To leave them out altogether made the flood through a lone relay wait up to 17 s. As it is, that flood gets 0.79 of the capacity and waits up to 8.2 s, where the table above has 0.88 and 4.0 |
| A relay went by the 32nd of the statuses that had come in time. With 8 late, one liar could have it refuse all reads, which those 8 would have served | It takes more servers than may be liars |
| If one of two relays held a read while the servers were slow, the other refused the hedge and was never asked again. A reader that cannot reach the servers was then refused | It is asked again once the first attempt is 5 s old, and nothing has come for 3 s |
| A credential stayed one that had *just begun* for as long as it took each query back within 0.75 s | That time counts from when its line was last empty |

Left as they are: a flood through four or more relays still shuts all doors by turns. One relay can make the servers *slow*, and so delay its own readers by 5 s in place of 1.5.
A wave that times out counts as a full route, so two relays that reach the servers badly end a search that a third would serve.

## Not built, and not mended

| | Why |
| --- | --- |
| A part of the new work that each server would let in, as in DAGOR | It would be smoother than open and shut, but is a loop to tune. The queue holds what comes in half a second |
| One ticket for all sets of a search, so that servers shed them together | It would tell a search's sets from probes |
| Long reads in an overload keep only about two thirds of the capacity | Ranges of 3 s that have queued too come near a call's limit of 4.4 |
| A long read whose pass from the disk takes over 10 s in all may now be refused | It used to end, one range at a time. Such a library needs workers |
| When servers fall silent, every set that is under way fetches further sums at once | At the peak that is over 1,000 sets, and fills the links for up to a second or two (calculated) |

## What we got wrong

- **That a price for each set would do.** The tolls of slow servers outweighed it, and searches still bought five sums from each.
- **That the door could be told by its own queue,** as for plain reads. It sees too few.
