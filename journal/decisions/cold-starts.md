# A cell that starts all at once waits

## The problem

A review made within the project put all 40 servers back from copies, and restarted the librarian with its intact, newer register. New devices got a
replaced version with exit code 0, still after 30 s, and `status` blamed too few servers. With the librarian off it was the same ([bug 512](../bugs/bug-512-copies-from-before-a-replica.md)).
A server that restarted on a full disk also forgot a revocation ([bug 706](../bugs/bug-706-full-disks-hold-up-a-revocation.md)).

All three have one cause. A disk cannot tell a power cut from a restore, and in doubt a server answered. Six fixes of bug 512 had each added a party that might
happen to know better. None could close it, since "reads never need a librarian" and "never stale" cannot both hold for a cell that has started all at once.

## The design

A server attests to nothing, answers no query and gives people no piece or checkpoint until one of these shows that it is current ([`currency.rs`](../../crates/server/src/currency.rs)):

| Who | Why that is enough |
| --- | --- |
| 21 servers of its cell that have themselves made sure | 15 of them hold every acknowledged head, and 4 may lie |
| Its share's server in another cell, likewise | At most 10 shares can be misled so, and a pin takes 21 |
| A librarian, by a reading of the register that began after the request came | Every commit is there before it is anywhere |

The register's snapshot must be the server's *head*, with its manifest. It takes the roster of whoever tells it first, in memory if its disk is full.
Servers now also pass such an unstored roster on to other nodes, so it outlives a restart in turn, and reaches a relay that was away.

Meanwhile the server applies manifests and repairs itself as usual. Only its word is withheld, also [for a new commit](../bugs/bug-1314-one-upload-releases-old-copies.md).

## What was considered

| Option | Outcome |
| --- | --- |
| Release a server that holds the register's commit "applied or staged", as first designed | Stale. Copies made between staging and publishing would attest to the snapshot before one that was acknowledged. A review found it on paper, and `copies_that_have_the_last_commit_only_staged_…` shows it |
| Let a register that is behind the disks, or empty, release them | Both may be copies, of different days. It releases nobody |
| Use the `committed` of a librarian's status | It may be from before a pause. So there is a request of its own, `ReadRegister`, and all who wait share the next reading |
| Believe the first librarian that replies | One that was replaced may run on with a file of its own. All are asked, and the highest counts |
| Apply nothing while waiting, as a replica used to | The librarian could then not finish a commit that a power cut had interrupted, and the tenant needed a second way to ask what a disk lacks (30 lines, now deleted) |
| Two slots kept free for the roster | Not built. It fails on copy-on-write disks and under a limit on the size of files, and does nothing for a restored disk |
| A head in each profile, as a floor | Not built. It helps only devices whose profile is newer than the copies |

## What it deleted

Waiting for every other cell, the cells that a server "knows" or "saw added", `is_unaware` in relays and readers, passing on rosters that add a cell, asking librarians for heads in the gossip,
and the tenant's forewarning with drafts, with its second credential and its check for room. Bug 731 went with them, and so did the rules of bugs 670 and 790 and their tests.

## What it costs

- After a blackout, or a restart of 20 or more of a cell's servers at once, reads need a librarian and its register once.
- If the register is lost as well, or too few disks have its last commit, [the tenant must say](epochs.md) that the disks are all there is.
- An export from copies of the disks takes those steps too. It used to need only the servers.
- A start among running peers makes one more call to each of them, for the roster, and one or two to each librarian.

## What is left

Servers and register that are restored together are found out if any librarian or relay has run on. A librarian calls the register empty if it is behind what it has signed, or behind a valid head in a relay's status.
It waits half a second for the relays, once for all servers that ask. Waiting for every relay would let one that is down keep the library from starting.

If every node is restored or restarted, a new device is fooled, as it is by images of running machines. Nothing within the library can help that: each node then holds just what it held after a power cut on the day of the backup,
when it had to serve. Only the clocks differ, and a long power cut moves those too. We considered refusing to start after a long pause without the tenant's word. That would stop an idle library after each blackout, and still pass a recent backup.
A device that has seen more is not fooled. The remedy is a register that is not backed up with the servers, such as etcd at several sites.

A waiting server at first gave out manifests, which the tenant used to count a server for its earlier snapshots. So a key whose revocation its disk lacked could read the recent names.
Now `GetHeld` names the earlier snapshot, which is the server's own word in either case. Refusing people alone would not have been enough, since a relay from the same backup fetches for them.
Servers and librarians are still served, or a cold cell could not repair itself. So is one of those whose removal the disk lacks.
