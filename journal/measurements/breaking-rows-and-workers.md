# Breaking rows, workers and signed writes

This is a review made within the project, by someone who wrote none of rows, workers, [two signatures](../decisions/two-signatures.md), [reading from 28](../decisions/reading-from-28.md)
or wide rows, which are still on the branch `wide`. It read the code, and then drove 40 servers as real processes with the ordinary commands.
It took 40 minutes, on four cores of a very busy machine, with builds up to `6ba3c7f9` and of the branches. The runs are short, so they would miss a rare race.

No answer was wrong or stale, and no acknowledged write was lost.

## What broke

| Story | What happened | Cause | Fix |
| --- | --- | --- | --- |
| Pause a worker, restart its server, purge | "40 servers have erased their pieces", within the worker's lease | The lease was counted from the worker's last report, and a restarted server has none | It is then counted from the first call. The story is in `workers/stories.rs` |
| With wide rows and `--restore-gigabytes 0.01`, put a file of 4 MB eight times | All were taken, and the log said "0.000 of 0.01 GB". Without wide rows the fifth is refused | The archive weighed only the stubs, so a writer could fill every disk unnoticed | It weighs the kept rows too. That commit and its test are on the branch `wide-versions` |
| With wide rows, read from a library of exactly three stripes | Every read failed: "the query has 36 bytes, but this snapshot takes one of 24" | A merge counted the empty stripe twice, which shows only where that passes a square | Its author had found it minutes before |

The first two were found by reading and then reproduced. The third was met by running.

## What is left

- **A purge does not say that it waits for a worker.** After one was paused and taken off its list, purges ended with exit 4 and advice about disks. The wait is right, and lasts about a minute.
- **A server forgets unlisted workers when it restarts.** If one is taken off the list while its server is down, or while it is cut off and the server then restarts, no purge waits for its lease. This was seen by reading only.
- **One of 15 purges ended with exit 4**, "the index of the documents' text has just been replaced", while five people wrote and purged at once. The cause was not traced.
- **With wide rows, long reads need 32 whole servers.** With 960 MB of long documents, 6 servers down and 3 wiped, `get --long` was refused for 11 s, until the three had rebuilt their wide pieces. That was on a build
  from before one axis, but ranges still have no such form. Without wide rows, a long read with 6 down and 6 wiped took 1.2 s.

## What held

In the first five rows, 5 or 10 people imported, replaced with the same length, deleted, restored and purged their own names, for 45 to 90 s. Their documents had from 0 bytes to a full slot, or to 7 MB with wide rows, and shared seats.
Every read was compared with a model, a seventh of them without a relay. Three servers at a time were killed, paused or wiped. At the end an export was compared with the model, and imported and exported again.

| Story | Reads that were compared |
| --- | --- |
| Three librarians, one at a time killed or paused. Then a cold start | 234 |
| Three librarians, and two workers for each server, killed and paused. Every list changed every few seconds: none, one slice or two, or with another server's worker. Then a cold start | 90 |
| Three librarians on etcd, and the first revoked under load. No write failed or was left in doubt. Two runs | 266 |
| Wide rows, with one librarian that was killed and paused. Then a cold start | 230 |
| Wide rows, with all the faults of the first two rows | 340 |

Each of these ran once, and the migration once with and once without wide rows:

- A library of `4d0bcc67`, with documents at the edges of a slot and 13 earlier versions, migrated whole. Nine versions were restored, byte for byte.
- A row with 1,836 names of 255 bytes was removed from 20 disks. A new document could still be stored, one `give-up` went on without the row, and the other names were intact.
- With workers, 6 servers down and 6 wiped, reads by relay, direct, long and of a missing name took at most 1.2 s, and replacements went on.
- With wide rows: every piece damaged on 10 servers and later on 6 more, and 6 disks put back to before a purge. Also 60 MiB uploaded while a librarian and two sets of 6 servers were killed,
  then read while it was replaced and 6 servers restarted. And a shared row lost and given up.

Reading found no decoded byte that goes unchecked, and so no damage that fails only some targets. A seat is hashed whole before it is parsed, a missing name's too. So is every range, with the bytes that round its lanes up.

## Wrong guesses

- Losing a row of stubs seemed to lose thousands of intact long documents. But stubs are made again from the catalog.
- Five restores said that no version was kept. The model had asked for them after a purge.
- Expired long versions were still on disk after 30 s. Their rows' leases last 90 s, which probably explains it. Nobody waited to see them go.

## What was not tried

Lying servers, relays or workers, and stolen keys, on real processes. Timing, and the sizes on the wire. The page, PDFs and their texts. Slow lines, full disks and power cuts.
Libraries of more than 170 stripes. Certified heads were exercised by these runs, but their code was not read. Nothing showed whether tidying took a step in them.
