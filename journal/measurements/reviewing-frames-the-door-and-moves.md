# Reviewing frames, the door, the schedule and moves

Each was read in a review made within the project, by somebody who had not written it. Most new tests ran a few times, and not twenty.

## The hard cases, on real processes

All nodes shared 8 cores, and each case ran once at `88cc3312`, with its control in the same run. Waits are median / p99 in ms.

| Case | At `ff512f66` | The control | Now | Wanted |
| --- | --- | --- | --- | --- |
| Each relay misses another 7 servers | All refused | 70 / 153 | 93 / 144, none refused | Served |
| 6 down, and 7 links with twice the rate that they need | 70 times, 29% refused | 85 / 163 | 176 / 468, none refused: **2.1 times** | 2 |
| One credential keeps four reads of 1,024 slots going | 9 times, 19% refused | 374 / 489 | 421 / 569, none refused: 1.1 times. Whether the long reads ended was not recorded | 1.3 |
| 6 return empty | Up to 67% refused | 521 / 766 | 637 / 882, none refused: **1.22 times** | 1.2 |

The thin links were still offered 143 KB a read, where two sums are 87. No burst was tried on them. Twelve slow servers were not run, and a trickling relay was timed only in the simulation.

## What was mended

| Where | What was wrong |
| --- | --- |
| Moves | `sync --delete` deleted a moved document whose file had been edited. Old copies could give back a partly purged version. A purge left a long document's row under a former name. A restore could put one collection's draft into another |
| The roll call | It counted servers as out after 0.4 s, which refused a distant reader |
| Retries | One relay's denial had a reader sign in again. A reply that only began late passed for a trickle |
| The priced plan | Four servers could stay ranked best by a false load, or in the plan by a false toll |
| Long reads | Under plain load all were refused. A reader now narrows its window |

## Under faults, at `88cc3312`

Somebody who wrote none of it recorded clients under load and faults. No answer was wrong or stale, and no write was lost. **All three runs of the recorder broke another promise.**

| Run | Reads / writes | Outcome |
| --- | --- | --- |
| Split views, a trickling relay and a slow disk, seed 826048 | 4,102 / 613 | **Broken:** 5 false outages, from `status` and `doctor` during split views. No read was refused, and the slowest took 12.5 s |
| Three librarians, seed 429466 | 2,565 / 548 | **Broken:** 13 false outages |
| The usual recorder, seed 61792 | 1,958 / 494 | **Broken:** a direct read of 1,024 slots took 38 s. By its symptom that is bug 2181 |
| The audit of busy neighbours | 1,344 / 140 | Kept |
| A trial with uploads and 6 killed | 1,180 / 206 | Kept, and nothing was refused |

The false outages come from `pages` in the doctor's rules, which takes a relay that misses 7 servers for one that cannot serve a browser. Split views were not tried in a browser.
