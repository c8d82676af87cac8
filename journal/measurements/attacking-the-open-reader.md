# Attacking the open reader

This is a review made within the project, apart from the code. The reviewer had written none of it, and attacked the nodes and the Rust
reader in the hour after [following, settling and prepared queries](../../docs/protocol.md#an-open-reader) landed, together with the revoking of a
librarian and the charging for work. It was mostly reading. Each suspicion was then played in the simulation, so times are simulated. The page, the
front's tokens and the scan on a card were not reviewed, and nothing was timed on real machines.

It found no way to learn a target, to have a pad aimed twice, or to get wrong bytes accepted. Without a stolen key it found no stale read.

## What was found

Each test failed before its fix.

| Who | What they could do | What we had believed | Now |
| --- | --- | --- | --- |
| One relay | Stall a reader who is over 32 commits behind, with other relays up, by sending its news at 20 KB a second. The `get` had not returned after 90 s. | That news is a small call. It was awaited as part of a download, which puts off the deadline, but unlike a download it could not turn to another relay. The test of it sent no bytes, and so was cut off as a stall. | That reader waits 1.5 s for news, and then downloads as before. |
| One relay | Hold a follower for ever in the same way, so that it lost its one round trip at every other relay too | That following can only fail, and not go on without end | A follower leaves a relay when another's turn has come. |
| One relay, where readers cannot reach the servers | Keep back every pin, and so get every aim for 5 minutes after the tenant had replaced stolen keys | That only the last *valid* pin says anything. One that does not come says something too. | 1.5 s after a pin that came to nothing, no aim leaves until one is valid. |
| A thief of a librarian's key, with one server | Have a read miss an acknowledged write *after* the revocation | That it is enough to look at who signed the head that is being published | Servers acknowledge nothing while their own head bears a revoked key. |
| The same thief, with a relay | Leave a forged catalog on a device for good: by a download that ends after the device has forgotten its catalog, or through a second process that has not heard of the revocation | That whoever begins an update is still there to check it afterwards. Attempts are dropped all the time. | The copy refuses an update that began before it was forgotten, and the folder one from a process that missed a revocation. These two were shown in unit tests, and not played through. |
| One writer | Make the librarian call every server of every cell for each `Settle` that it sent and took back: 100 rounds where one was due | That a lock kept it to one round at a time. The lock went with the call, and the calls to the servers did not. | A round runs to its end in a task of its own. |
| Nobody, after a library is restored from a backup | A following process took its index past a head that another process had stored, by a history without that head, and no fork was reported. A review of the page found this there first. | That every move of the index comes after the head is raised, which reads the stored one | A follower reads the stored head too. |
| Readers | Make a relay call every server 20 times for each retrieval of their rate, by asking for history that does not exist. That was known and cheap. But servers now read only 5,000 messages a second from a relay, so by arithmetic 25 readers at the usual rate would hold up all of its queries. | That a limit on a relay can only restrain the relay | Each such call is charged to the reader. |

The stale read went like this. The thief's server sees an honest librarian stage snapshot 2. The thief signs a snapshot 3 on top of it, and keeps the
manifest back, so the servers can apply neither. The tenant revokes the key, and hears that they hold snapshot 1. Then the manifest is shown. The servers
apply both and acknowledge 2, and the endorsement takes them back to 1.

That review also noticed that `time_left_ms` was read after the aiming, and so timed it by the device's own clock. It is now read before. That has no test.

For history, we first thought of charging a whole retrieval for each miss. But a request can end in a page that is merely short, and a server that is the reader's
accomplice can answer last. Charging for the calls themselves leaves nothing to arrange.

## What was found and left

The [threat model](../../docs/hostile-parties.md#what-is-not-defended) now says both.

- **A thief can still end a library.** It had one server apply a commit with a stripe that exists nowhere and a roster version of 2⁶⁰. The others
  followed, the tenant endorsed it, and a minute later every read and write was still refused. Without that roster version, reads worked again after the
  next write. Each such trick could be met, but a thief can also delete everything. The cure for both is a way back to an earlier snapshot, which servers do not keep.
- **A roster counts from when it is signed,** and not from when it is published (by reading). An operator who is given the file can offer it to the nodes, past the checks of `tenant publish`.

## What held

- **Settling.** Counting on paper, a pin keeps more than 4 honest servers that have settled an acknowledged write: across a restart, a restored disk, an added cell,
  and 6 servers replaced while 6 others lag and 4 lie. In that last case it keeps exactly 5, so there is none to spare.
- **Pads.** A set leaves its place to be aimed, on every path: a hedge, `Missing`, a new roster, a long retrieval. A relay that changes the aim or the head changes every mask.
- **Probes.** Two new liars, one that lies only to a lone query that no pin came before and one only to heads that are two snapshots old, were left out after 0.4 s and 2.1 s.
- **Replacing servers and discarding disks** with steps left out or done twice, by reading. Both count only servers that say they hold their shard.

A relay can make an open reader react at a moment of its choice, by holding back news that names a later roster or lacks its manifests. That gives it no more than
[hanging up](../decisions/a-busy-pause.md) does, but it was not measured.
