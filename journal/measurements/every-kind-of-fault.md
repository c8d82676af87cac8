# Every kind of fault, before release 0.4

A check made within the project, by somebody who wrote none of the code that it checked, but for the fix of bug 2182. [The recorder](../../testing/audit/README.md#the-list-of-promises-and-its-recorder) held what clients sent and got against [the list of promises](../../testing/audit/promises/list.md).
It gained moves, backups, searches by hands, unending long reads and rebuilds. Seeds 772491 and 47402 together met all 41 usual kinds of episode.

**No answer was wrong or stale, and no acknowledged write was lost. But five of the eight runs that reached a verdict were broken.** Each had four cores, which it shared with builds and tests at a load of 60 to 470 on 32. They were seldom idle.

| Programs | Run | Seed | Reads / writes / faults | Outcome |
| --- | --- | --- | --- | --- |
| `41f39653` | Large, with searches: split views and silent names | 387189 | 1,634 / 251 / 22 | Kept |
| `41f39653` | Large, with searches: the four new kinds | 719185 | 5,628 / 1,004 / 52 | **Broken:** 31 of Node's operations took over 30 s on a ninth of a core, as in [bug 1800](../bugs/bug-1800-a-starved-node-reader-spirals.md), and two long reads over 40 |
| `add1c2a3`, with a first fix of 2182 | Large, by hands: the same | 175555 | 3,518 / 604 / 58 | Kept |
| `add1c2a3`, with the fix | `--part 1/2` | 772491 | 10,583 / 915 / 287 | **Broken:** a direct read of 1,024 slots took 38 s, as in [bug 2181](../bugs/bug-2181-a-direct-long-read-pauses-for-a-minute.md). And three restores were refused: see below |
| `add1c2a3`, with the fix | `--part 2/2` | 47402 | 12,800 / 2,434 / 250 | **Broken:** one of Node's reads took 33 s, and two long reads over 40 |
| `add1c2a3` | Large, by hands, with workers and three librarians: six kinds | 227176 | 6,118 / 1,111 / 76 | **Broken:** two long reads took over 40 s |
| `add1c2a3` | Only long readers, at `--load 0.25` | 365424 | 661 / 346 / 22 | Kept. The long reads took up to 21 s |
| `add1c2a3` | `--settling-ms 0 --search` | 881052 | 5,333 / 963 / 68 | **Broken:** one `put` of three files reached no librarian |

Five more were stopped without a verdict: two for mistakes in the new episodes or their options, two to free the cores, and a first of seed 227176 by a time limit.

- **Two reads of 1,024 slots at once,** through a relay, were given up after 40 s in three runs of four, and took up to 26 s in the fourth. The cores had no idle time, and long reads get [a small share](../decisions/one-schedule.md#long-reads-that-do-not-end) of a busy server. That is likely the cause, and was not traced.
- **The refused restores** were the new episode's mistake. It used an admin's profile from before the keys had changed, which the command refuses with a clear message. It now issues one, and the guide says so. Seed 227176 restored after such a change.
- **The refusal of [seed 866612](faults-and-changed-tests.md)** was [bug 2182](../bugs/bug-2182-an-open-reader-does-not-wait-for-names.md). Its record shows that the name server fell silent within a second of that read's start. One that does so after 21 names gave the same message in 3 of 3 tries, and none once that was mended.
- **The refused `put`** began under half a second before the first name server fell silent, with a program that lacked that fix. It looks like the same bug. It was not tried again with the fix.

| Promise | In these records |
| --- | --- |
| Four servers learn nothing of the target | Not checked. The recorder does not see queries |
| Exact bytes or an error, also by look-ups, hints and long reads | Kept |
| Reads complete with 6 down, and nothing takes 30 s | **Broken** by the slow reads above. None was refused |
| With more down, they are refused in time | Kept |
| An acknowledged upload is on 34 servers, is seen, and is not lost. No device goes back | Kept |
| Writes complete | **Broken once** |
| Writes apply once. Conditional writes, `sync`, searches, purges, members only, exports, `status` and `doctor` | Kept |
| A moved document has exactly one name. A restored night is exactly one snapshot, and a fresh one | Kept |

The checker noticed 51 of 51 falsifications of a record. Liars, the page, etcd, growth, creep, real power cuts and the ratios of waits were not tried.

## After the last change

The same check ran once more on `c8719b77`, after which no program changed, with fresh seeds. Eight runs had four cores each, on a machine that did nothing else.
**No answer was wrong or stale, no write was lost, and no read was refused. Two runs were broken by reads that took over 30 s,** and then ended with the right bytes.

| Run | Seed | Reads / writes / faults | Outcome |
| --- | --- | --- | --- |
| `--part 1/3` | 573873 | 8,000 / 1,518 / 155 | **Broken:** a direct read of 1,024 slots took 39 s, as in bug 2181 |
| `--part 2/3` | 691860 | 8,911 / 1,693 / 277 | Kept |
| `--part 3/3` | 977766 | 7,110 / 727 / 130 | Kept |
| `--part 1/3 --hands --large-from 0 --workers 4` | 567987 | 7,421 / 1,176 / 151 | **Broken:** two reads of 1,024 slots at once took 31 and 33 s, and four of Node's operations over 30, during and after those. Not traced |
| The same, part 2 | 192204 | 7,735 / 1,274 / 269 | Kept |
| The same, part 3 | 208682 | 8,090 / 845 / 123 | Kept |
| `--librarians 3 --relays 3` | 680897 | 6,461 / 1,721 / 153 | Kept |
| `--settling-ms 0 --search` | 524440 | 5,985 / 1,213 / 69 | Kept |

Both libraries of `ff512f66` below were opened again too, and every byte was exact.

## What `ff512f66` stored

Its program, built from the history, made a library of 40 servers with 168 documents of 0 to 70 slots, a collection, earlier versions, a purge, an index, devices' state and an export. It did so for a small library and a large one.
`add1c2a3` then read every document by those devices, exported, backed up and restored the library, brought back the versions, and founded a library on the old export. Every byte was exact.
A tenant's folder was opened only by the tests `stored::`, which passed at `75839968`.
