# The deterministic simulation

## The problem

The commit, pin and catch-up code has more interleavings than tests on real processes can reach: those take seconds for
each fault, and a failure that depends on a millisecond does not come back when asked. `testing/simulation` runs the
production servers, librarians, relays and clients in one thread on a stopped clock, with faults drawn from a seed.

```
cargo test -p lanternfold-simulation                                        # 1,100 seeds, and the stories below
SEEDS=417 cargo test -p lanternfold-simulation every_seed -- --nocapture    # one seed, with its log
```

## Choices

**One runtime for all nodes.** Production code spawns tasks, which a simulated kill cannot find. A runtime for
each node would contain them, but must be stepped for every node at every tick; that was not built. Instead a task
reaches the world only through the network, the disk and the register, and those never answer a dead process, or a
paused one until it wakes. What a leftover task computes meanwhile, it might as well have computed just before.

**The network imitates the transport, not a lossy datagram link.** Ordered streams, signs of life, 2 s of patience, a
SYN repeated after a second, cancellation by drop, and partitions that hold data up. Three of the bugs below lie exactly
in how the callers read a link's health, and a simpler model would have had none of them. The calls on a link and its
health are the transport's own code (`protocol/calls.rs`); they were a copy at first. The connection under them is a
model: TLS, framing and the listener's limits are not simulated.

**Real cryptography and real randomness.** Queries, masks and challenges come from the system's generator as always, so
no seeded generator is within the reader's reach. Nothing that a node decides may depend on them, and the trace that the
test of determinism compares leaves their bytes out. Two changes were needed: `Client::write` takes the write's id,
which is part of a manifest's hash, and a reader asks for a newer roster in turn rather than at random. Signatures and
sealing are about 40% of a run's time, so three in ten of the seeds use the [40, 24] code and the rest [16, 8] or [10, 4],
with up to two slices, two replicas and two relays.

**Stricter than a history can be.** The history's checkers give a node 5 s to rejoin. The simulation sees the truth, and
gives none: a retrieval must complete if every slice has one sound cell from its first moment to its last. It also looks
at the disks at the moment of each acknowledgment, and at the end demands that every disk hold the live library and
nothing else.

## What it found

No run lost an acknowledged write, returned wrong bytes or went back a snapshot. It found these. Each is now a *story*, which is a
simulated run whose faults follow a script and not a seed, in `regressions.rs`:

| Bug | Fix |
| --- | --- |
| A reader passed over a relay that had once been silent, and was refused by the other although the first was back. | A relay that was passed over is tried last. |
| A relay cut off from the servers told readers that the servers were out, and they believed it. | When most servers are silent it reports itself as broken, and readers go around it. |
| Retrievals were refused for up to a second after a partition had healed: a lost link got 400 ms to show that it was back, and its next SYN was a second away. | It gets 1.4 s. The price is that a refusal in a standing outage takes that long. |
| A rebuild gave up on holders whose connections were reset, and then waited 2 s for servers that were gone, with a query waiting for it. | It asks again after a reset. |
| A reader whose request for the newer roster was reset went on with the old one, and counted a replaced server as a seventh failure. | It starts afresh when more servers than can lie claim a newer roster. That change was made for privacy at the same time. |
| A writer on a slower librarian starved while another committed back to back. Found by reading, and then reproduced. | After losing three commits in a row, a librarian tells its writers to use another. |
| A staged manifest whose commit another librarian had won stayed on a server that caught up from a checkpoint. | Jumping to a checkpoint drops all but its ancestors. |
| A manifest that lost while it was being written was removed first and written afterwards, and stayed until a restart. | A finished write has its file looked at again. |
| The same for an old checkpoint, which could also be fetched back for a librarian that was behind. | Old checkpoints are cleared at every sweep. |

With these fixed, seeds 0 to 999 passed: 245 of the [40, 24] code, 41,418 commits, 1,622 checkpoints, 50,982
retrievals, 329,778 acknowledged writes and 741 librarians stopped inside a commit. They took 24 minutes of processor
time on a 32-thread Xeon (16 cores), and 508 s on the clock while other work had most of it. On the idle machine that
should be about a minute, and on two cores about 12; neither was measured. The last bugs showed in one seed of several
hundred, so a longer search is likely to find more.

The next run, after unrelated changes, did: a write was acknowledged with its head durable on 7 disks of 10, where 8 are
needed. One server had just recovered from failing syncs. The scrub had tried the disk by replacing a head's
file, the folder's sync had failed, and a later head was written over a file whose name was not durable. Trying the disk
with a manifest instead closed only that way in: a head's file that was first created while syncs failed did the same.
Each has a story, which ends with 7 disks of 10 on the old code. Now a head's file is written afresh after any failure.

## A review made apart from the code

This review was made within the project, by someone who had not written the simulation. It restored the first workload, which had
been cut to save time: 12 to 30 s of faults rather than 10 to 20, and more
libraries of 40 servers, with more cells and relays. It also narrowed the excuse for failing librarians (below). Then 4
seeds of 1,000 had a write, never in doubt, wait over 5 s for its refusal (5.05 to 5.7 s). One librarian had turned it
down just inside the writer's 2 s of patience, and the next was silent or waited 3 s for the register. After a refusal
no try now begins later than 1.5 s. That exposed a librarian which refused writes for want of the newest roster, and
whose writers had got through by retrying: it now sends them on.

Seeds 1,000 to about 2,300 later had four more such refusals, of 5.02 to 5.9 s, each in an outage of servers while the
register was slow. In three, staging failed after 2 s, and the librarian then waited 3 s for the register only to learn
whether its number had been taken: it now waits 1 s. In the fourth a writer spent 2 s on a silent librarian first, and now
spends 1.5. Adding up the time limits showed that a refusal could still take over 5 s, in an outage of servers, if two librarians
were silent, or if the register answered just inside its 3 s before staging began. [One later seed](../measurements/hostile-seeds.md#what-it-found)
took 5.09 s. Both cases have [since been reproduced and mended](../measurements/checking-the-checkers.md#writes-that-were-refused-late).

After the review, seeds 0 to 999 passed: 295 of the [40, 24] code, 55,091 commits, 65,938 retrievals and 462,605 acknowledged
writes, in 24 minutes of processor time, and 216 s on 12 threads of the same busy Xeon.

A search from seed 1,000 on, which was cut short, found one more. In seed 1051 a relay's partition
from the servers heals during a pin. When it gives up, half of its links are back, so it no longer counts itself as cut
off, says that too few servers are available, and is believed: two retrievals are refused while enough servers are up.
The relay now also counts itself as cut off if it was so when the request came. That was half a fix: after other changes, seed
611 had a partition begin just before the pin, when no link looked silent yet, and heal during it. The relay now looks
every 100 ms while it works, and a story tries 360 such partitions.

In seed 2128 one relay was cut off from the servers and the other fell silent. The reader left the first for being late,
before it had said that it was cut off, and so took it for overloaded and would not go around it. A story showed that
every retrieval failed for as long as both faults lasted. A late pin is now left only for a relay that is not in doubt,
and a relay that is late because it is silent no longer passes for overloaded.
With these fixes, and those for slow refusals, seeds 0 to 2,999 passed.

Those seeds draw at most 2 relays, so no reader in them ever tries a third. 100 further seeds have 3 to 5, and lose up to
two at once (`seeds_with_many_relays`). They passed at the first try.

The threads of the main search had been waiting for one lock ([shard format](shard-format.md)). Without it, seeds 0 to 999
take 72 s on 24 threads of the busy Xeon, and 19 minutes of processor time.

The review also confirmed that a server can be left on a head that is not in the others' history, though only after the register
has been restored from an old copy. Such a server called itself ready until the next commit. It now says that it is blocked and must be restarted, which heals
it. It does not drop its history by itself: if it is the others that were restored from old copies, its own is the true one.

## Would it notice a bug?

A test shows that the planted early acknowledgment, stale pin, wrong snapshot and lying server are caught. Six more were
put in by hand, once, and run against seeds 0 to 19:

| Bug | Seeds that failed | First by |
| --- | --- | --- |
| The librarian waits for one server too few | 13 | durability at the acknowledgment |
| A server sweeps staged pieces | 14 | durability |
| A server does not write a head that it learns | 20 | durability |
| A retry is not recognised by another librarian | 3 | at most once |
| A lost swap is taken for won | 3 | a client's alarm of a fork |
| A pin takes the first attestation alone | 4 | visibility |

## Where the simulation itself was wrong

- Its operator first gave a new roster to a librarian alone. About a third of the first 100 seeds never healed, since servers
  learn rosters only from servers. It now follows the order of the tenant's command: those who leave, servers, and
  librarians last.
- It demanded that a reader use a new replica of which it could not have heard, with all the servers that it knew out.
- It demanded that a write be refused within 5 s of an outage of servers even while librarians or the register were
  failing too. Such writes took 5.5 to 6.6 s. A writer in doubt tries for 12 s to learn what became of its write, and
  cannot know about the servers. The first excuse for this was too wide: it hid the outage of servers from every check.
  Now only a write that may be in doubt is excused, for 17 s, and not for 5 s on end of an outage of servers alone. No
  write may take over 20 s, and no retrieval over 5 s.
- It took a head whose bit it flipped between the write and its sync for one that was never stored, although it excused
  the same flip a moment later. One seed in 1,000 did that to two servers at once. The first remedy excused too much:
  any head written over a name that was not durable, if that file had ever been flipped. And a wipe or a flip had always
  excused files that were not yet durable. Now only what was durable, or is made so by a sync, counts as destroyed.

## What it does not cover

Overload, since computing takes no simulated time. A hostile librarian; hostile servers and relays have
[seeds of their own](../measurements/hostile-seeds.md). etcd and
`recover-register`: the register is a model, and its operator knows the right value. Loss of data on more shares than
may be silent. Skewed clocks: all nodes share one, and only a credential's expiry reads the time of day.

A change to any timing in the production code gives every seed a different run. So a seed that begins to fail has
probably found an old, rare bug, and is to be replayed and fixed, not avoided.
