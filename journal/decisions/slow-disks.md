# One slow disk, when it is needed

**The problem.** With 6 servers down, every commit needs all of the other 34. When each sync of one of them took 200 ms, an upload's median wait grew by 14 syncs. At 1 s every upload was refused.

A server synced a commit's files in turn: the manifest, each piece and each volume, and then the folder. Publishing took one more sync, of the head. That is about 9 for a commit of a few full documents,
and more as the waiting writes pile up. An upload waits for the rest of the commit before its own, so for one and a half commits. And a librarian gave a straggler 3.5 s, whatever it was doing.

## What was chosen

| Change | Syncs in series for a commit | For the median upload, by counting |
| --- | --- | --- |
| Before | One for each file, and 2 | 14, as measured |
| A write's files are synced at the same time, each by a thread | 3 | 4.5 |
| The pause of settling begins when most servers have the head | 3 | 3.5, while a sync takes up to the pause |

The order on the disk is as it was: the files' contents, their names, the folder, and only then the reply. The folder's format is unchanged. The pause is there only so that open readers hear of a commit, and they can once most servers have it.
A write is still acknowledged only after 34 servers have said that it is settled.

While a server waits for its disk, its status has a count of the disk's syncs. The librarian asks a straggler for that twice a second, and the 3.5 s count from its last rise. So a sync may take about 3 s, where it could take 1.75.
A disk that hangs is given up as before. A server that lies about its progress can hold a commit for 20 s, but only while 6 others are out, when it could as well refuse.

## What was measured

40 servers and 3 relays shared three cores of a machine with a load of 100 to 220, in the development build, so the figures are noisy. Six servers were dead, and a preloaded library delayed each sync of one other.
Each cell is the median wait in ms of 25 to 55 full uploads, at 3 a second beside 10 reads. In brackets is how many syncs it is above the same run's control.

| | No delay | 200 ms | 1 s |
| --- | --- | --- | --- |
| Before | 1,566 | 4,503 (14.7) | All refused |
| The changes above, which were measured only together | 1,361 | 1,848 (2.4) | 10,167 (8.8) |
| And commits keep their size | 1,248 | 2,145 (4.5) | 5,535 (4.3) |
| The same again | 1,246 | 2,015 (3.8) | 5,901 (4.7) |

**A wrong guess.** Counting syncs missed a queue. A commit's room followed the time that the last one took to stage, to spare a librarian's slow line. So behind a slow disk commits shrank to two full documents, and writes piled up.
The room now follows the time until the last needed server waits only for its disk. That changes nothing at 200 ms, so the three figures there show the noise. At 1 s the median is still above the 3.5 that counting gives,
probably because the room takes two or three commits to grow. The simulation, with small documents, stays within 4.

## Not built

| Way | Why not |
| --- | --- |
| One log, with one sync to stage | It saves one sync of three. But until the log is replayed, a copy of the folder would lack acknowledged pieces for `salvage`, for backups and for the release before |
| Syncing the files and the folder at once, under their final names | It saves the same one. A power cut could then leave a torn file under a good name, and a restart would have to sync the whole file system before it vouched for any |
| `syncfs` for a group of files | It also waits for whatever else was written to that file system |
| Staging the next commit while this one is published | It saves half a sync. Taking over from a dead librarian rests on finishing each commit before the next |
