# Writes to many replicas

**The problem.** The librarian sent every write's pieces to every replica: 10.5 MB each. For 19 replicas and 10 writes a
second that is 2 GB/s from one machine, so the first [wide run](../measurements/wide-run.md) had to make do with one write a second.

## The design

Each share's replicas form a tree in which a server has up to 4 children, so two steps reach 21 replicas
(`librarian/delivery.rs`). The librarian sends the root the pieces, and at the same moment sends every other server the
manifest and its parent's key. That server asks its parent, which replies as soon as it has the piece in memory, before
its own sync (`server/staging.rs`). With one replica every tree is just a root, and the messages are as before.

- **Nothing new is trusted.** Each server checks its pieces against the manifest, syncs them, and tells the librarian so itself.
- **The trees turn** with the share and the commit's number. A server passes on under one piece a write on average.
- **Servers that the librarian doubts go last**, and are nobody's parent.
- **A server that gets nothing good says so, and is sent the pieces.** It gives up on a parent that refuses, sends wrong
  bytes or is silent for 300 ms. One that shows signs of life gets 500 ms, and the time that the commit takes at 50 MB/s:
  0.7 s for one document, and at most 6 s. With every link between replicas cut the librarian sends what it used to.

Only this was built. The others were rejected on paper:

| Option | Why not |
| --- | --- |
| A chain | 18 steps through busy one-core servers, in every commit |
| One source for all | It sends 4.7 MB on one core while 18 siblings wait |
| Asking the children once the parent has acknowledged | No waiting in servers, but a sync at each step, and one slow disk holds up its subtree |
| A timer in the librarian | It cannot tell a slow parent from the server's own slow disk, and would give that disk everything twice |

## Measured

All processes on one 32-thread Xeon (16 cores) that was busy with other work, at loads of 55 to 125. 240 full documents,
10 retrievals a second, runs of 12 to 45 s. The files of 7 and 19 replicas were in memory. Each figure is one run, and
writes that shared a commit shared their bytes. Nothing was refused, and no promise broken.

| Replicas, writes/s | | Librarian's MB a write | Its CPU, ms a write | Write p50, ms | Write p99, ms | Retrieval p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| 4, 10 | Before | 35, 35 | 44, 43 | 220, 210 | 460, 706 | 149, 67 |
| | After | **9.4, 9.1** | 29, 30 | 212, 163 | 476, 422 | 82, 69 |
| 7, 10 | Before | 71 | 70 | 44 | 178 | 116 |
| | After | **10.4** | 42 | 47 | 157 | 48 |
| | After, with 4 to 6 other shares killed or paused in each cell | 9.9 | 42 | 67 | 378 | 81 |
| 19, 2 then 3 | Before | 201, 192, 187 | 279, 192, 203 | 249, 94, 151 | 827, 694, 717 | 284, 84, 134 |
| | After | **9.9, 10.4, 10.0** | 104, 74, 77 | 333, 127, 205 | 1,096, 934, 954 | 689, 482, 761 |

**With 19 replicas on one machine the waits got worse**, in all three pairs of runs. In the one whose timeline we read, the
worst of it was in the first 10 s, and later seconds had retrievals of up to 290 ms against 90 before. Our guesses, untested: the first
turns of the trees each open hundreds of connections; and 760 servers now all work at once on 32 threads, where the
librarian used to pace them. Loopback also makes the old way's 200 MB look cheap.

**On separate machines**, 16 replicas took 10 writes/s beside 4,800 retrievals/s, and the librarian sent 86 MB a second.
Writes waited longer than in one cell: a median of 220 to 350 ms against 70, and 1.2 s at the peak with 6 shares down.

**What still grows with the replicas** is two small calls to each server for each commit, one with the manifest. And a parent
that is slow but alive now delays its share in several replicas, for as long as its children wait.

## Tests

`simulation/replicas.rs` counts the bytes for 1, 2 and 19 replicas, and fails without the trees. It also writes with
different shares out in each replica, with slow disks, with all servers cut off from each other, and with every parent
stalling, refusing or lying.

The new timing gave every seed another run, and two of those met older bugs. One was the
[refusal that waited for a slow register](simulation.md). In the other, a relay that had been away pinned under the old
roster, asked a replaced server, and so made a reader with the new roster report a failed verification. The reader now
pins afresh when such a pin holds an attestation from an older roster.
