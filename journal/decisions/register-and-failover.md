# The register, and librarians that take over

## The problem

A commit must have one winner even while two librarians work, one of them wakes from a pause of any length, or the
machine that orders commits dies. Writes should flow again within 10 s of a librarian's death, and a bulk import should
reach 50 MB/s. Retrievals must not depend on any of it.

## No election

A lease in etcd would name one librarian as leader. It was not built. A paused leader outlives its lease, so each commit
needs the compare-and-swap anyway, and every takeover would also wait for the lease to run out. So any librarian may
commit at any time, and the swap decides. Writers try librarians in the roster's order and stay with the one that
answers. The others follow the register once a second, so they have the catalog when their turn comes. Two that work at
once cost each other a staged manifest now and then, and the loser's writes go into its next commit.

A write carries an id, and the catalog keeps the receipts of the last 4,096. A retry finds its receipt at any librarian.
One that is too old to tell is reported as unknown, never applied again.

## Reaching etcd

| Option | Why, or why not |
| --- | --- |
| The `etcd-client` crate | Needs `protoc` to build. Not built |
| gRPC stubs made without `protoc` | A code generator and a gRPC stack, for two calls. Not built |
| The JSON gateway, through `reqwest` (chosen) | Two calls, `range` and `txn`, in one file |

Each library has one key, `lanternfold/<library>/register`. Its value is the same checksummed line as the file's. Reads
are linearizable. A call goes to the member that answered last, and to the next as well after 400 ms or an error,
since a follower that forwards to a dead leader does not fail: it waits. A swap may therefore be carried out twice. That is
harmless because the register never holds the same value twice, and a swap that finds its own value counts as won.

`up --etcd URL,...` uses it on one machine. Elsewhere it is part of a librarian's settings:

```toml
[etcd]
endpoints = ["https://10.0.0.1:2379", "https://10.0.0.2:2379", "https://10.0.0.3:2379"]
ca = "etcd-ca.crt"          # for https: the only authority trusted
identity = "librarian.pem"  # if etcd asks for it: a certificate and its key
```

The file register stays the default for one machine. It took a lock, so a librarian that froze while holding that
stopped the others' writes. It [no longer does](../bugs/bug-426-a-paused-librarian-held-the-file-register.md).

## A register that is lost or behind

A librarian compares the register with the servers' newest head when it starts, whenever the register has moved, and
after any failure. If the register is empty, damaged or older, it refuses writes and names the remedy:
`lanternfold recover-register SETTINGS`, with a librarian's settings. Librarians do not do this by themselves, because a
register that looks empty may be the wrong etcd, and two registers would fork the library.

The command needs a valid head from 34 servers of every cell, takes the newest, and lists who gave none. It also counts
a head that a librarian has signed and not yet published, so that its number is not used twice. It swaps from the value
that it read, and leaves alone a register that is further on. One risk remains: a head that only unheard nodes have. It
was never acknowledged, but if it surfaces later there are two heads with one number, and readers who meet both
raise the alarm. So the command tells the operator to stop any librarian that is merely frozen.

## Measured

`scripts/measure-recovery`, release build. All 42 or more processes and their one disk were on a 32-thread Xeon (16 cores)
that was shared with builds and tests, at load averages of 45 to 210. Servers sync every commit.

| The working librarian is (target 10 s) | First new write acknowledged after | Longest wait of any write | Writes refused |
| --- | --- | --- | --- |
| killed | 0.19, 0.15, 0.43 s | 0.25, 0.64, 0.72 s | none |
| paused | 2.22, 2.27, 2.14 s | 3.03, 3.25, 2.62 s | none |

Three runs each: 2,000 documents, two librarians on a three-member etcd, 10 writes and 20 retrievals a second.

The 2 s in a pause is the time that a silent connection is given. A machine that vanishes should cost the same, but that
was not measured here.

| `put` of a 1 GB folder into an empty library (target 50 MB/s) | Time | Rate |
| --- | --- | --- |
| 3,815 documents of 256 KiB | 3.2 s | 313 MB/s |
| 7,611 documents of mixed sizes | 3.6 s | 279 MB/s |
| 3,815 documents of 256 KiB, every process confined to two threads | 11.6 s | 86 MB/s |

One run each. The librarian still makes one commit at a time, since that meets the target.
Over a real network the librarian sends 40/24 of what it takes in, so one gigabit caps it near 75 MB/s
(calculated, not measured).

## What the tests found

`testing/trial/tests/recovery` runs real processes under the trial's load and has each history judged. In
[the build with planted bugs](../measurements/checking-the-checkers.md), a librarian can freeze itself at six steps of a commit. There it is killed, or woken after another has taken over and
replaced the same document.

- **A stray head was accepted.** A librarian froze between staging and its swap, another made several commits, and the
  register was then restored from a copy. The first woke and won a number that was taken. Servers took "I am further on"
  for "I have it" and confirmed its head, so a writer who still waited would have been acknowledged for a lost
  write. After recovery that librarian also stayed on its fork for ever. Now a server confirms a head only if that manifest
  is in its own history, and a librarian that finds itself on a fork starts from the checkpoint.
- **The gateway leaves out empty fields.** The first etcd register panicked on a key that did not exist yet.

With a writer that draws a new id for each retry, or a recovery that ignores a register that is ahead, the tests fail.

## A lost turn does not start the wait afresh

A librarian gives silent servers a second chance of 1.4 s before it refuses. That used to count from the start of each turn. A seed of the simulation
made a librarian deaf in mid-commit while another went on committing. Its staging failed after 2 s, the register had moved on, and so it took the turn for merely
lost and waited again. Its refusal came 4.7 s after the write began, too late for the writer to go elsewhere. The chance now counts from the first of a run of lost turns.
