# Sealing keys that expire

## The problem, and how we knew

A relay recorded 1,000 retrievals, and the `keys.toml` of five servers then named all 1,000. A share's key lasted as long as its machine, so break-ins added up
over years, and a backup was as good as a break-in. [The protocol](../../docs/protocol.md#sealing-keys) has the design that came of this, and
[the threat model](../../docs/threat-model.md#what-rests-on-encryption) what it leaves open.

## Where the keys lie

| Option | Why not |
| --- | --- |
| Random keys on disk, deleted after two hours | A backup keeps them, and so may the disk. |
| Each key a hash of the one before | A share's servers would need no messages, and a restart would lose nothing. But one old backup gives every later key. |
| **Random keys in memory alone** | Chosen. A server that restarts with no sibling loses its keys, and readers have to cope with that. |

## One key for a share, or one for each server

A reader does not know which replica a relay will ask, so with a key for each server it would seal once for every cell: 1,000 key agreements at 25 cells in place of 40.
So a share's servers pass keys among themselves, and now have to reach one another. They need no election, because two makers cost only refused queries.

- We first had all of them ask the first. That would have broken the rule that [an idle node's work does not grow](../measurements/idle-work.md) with the cells, so they form a binary tree.
- Fetching a key when a query names it would have let any reader set servers calling one another. In its place a new key is offered 8 s late, when all have it.
- A server that was cut off would have taken its siblings for dead, and offered a key that they lacked. Six such in one cell, and six down in another, would have stopped a
  library with slices. So a server changes keys only if it hears from most of its own cell.

## How readers learn the keys

| Option | Cost (calculated, for 40 shares) |
| --- | --- |
| In the roster | The tenant would have to sign every hour. |
| In the news, twice a second | More steady traffic, and a command would need another call. |
| In attestations | A pin has only 21 of them. |
| **With the pin** | 161 bytes more in each pin, and 107 in its reply for each key that has changed: 4.3 KB an hour. No call and no round trip. |

Every retrieval pins, and an open reader pins every 4 minutes. A key opens queries for nearly an hour after its successor appears, so that is often enough. An idle
reader uploads one more set every 50 minutes. A reader without a relay asks the 40 servers beside each pin. It needs its spare answers to correct liars, so it cannot afford an old key.

**We expected to need dates in the offers,** against a relay that replays old ones, and with them an answer for wrong clocks. We need neither. An old key has been erased, so sealing to it
gives nothing away, unless it was stolen while it lived. Whoever did that has the server's signing key too, and could sign any date. What does need stopping is the replay of a stolen key after the server
has been replaced, under the signature of a sibling that stays. That is `keys_since` in the roster. When it moves, the share is silent for a second or two in all cells.

**What a restart costs.** Nothing, if the server has a sibling. Otherwise queries that were prepared before it do without that share, until their reader's next pin. With 6 servers down that can
go on for 2 shares. Beyond that the retrieval is refused, pins again and seals afresh: two more round trips and an upload.

**Probes had to follow again.** A liar sees which key a query names, and could have given the relay a key of its own. So a sealed query starts with the whole public key, and probes are sealed to what readers use.

## What failed

- A reader without a relay did not wait for the key of a server whose last connection had failed. That is just how a restarted server looks. It also did not ask again after a reset, and so reported an outage where there was none. Three older stories of the simulation and one seed caught these.
- With six servers down, a forward jump of the others' clocks got retrievals refused, which the audit's `wrong_clocks` found. The jump erased their keys, and they made new ones only at their next turn, up to a second later.
  A reader without a relay never asked again a server that had no key, and waited for the dead six until its deadline. Now it asks again, and a server replaces an erased key at once.
- Keys first aged once a second. A process that had been paused would then have handed a sibling an old key as a young one. They now age at every use.
- A server waited 2 s for a paused sibling, twice for each step of a change. With keys of 6 s that left it without one for a while. We found that under load, with
  [`bench/changing-keys`](../../bench/changing-keys): 80 servers in two slices, six of each paused, and 20 retrievals a second. The slowest 1% took 3,918 ms (868ccd0), and 86 ms once it was mended (d04117a), against 95 ms with
  keys that did not change. None was refused. Those are single runs of 30 to 40 s with 500 documents, on one busy machine ([raw figures](../../bench/results/changing-keys.jsonl)).

## A hybrid of X25519 and ML-KEM

It was to be taken if it added nothing to the wait after the click. We built it in both readers, with HPKE's MLKEM768-X25519 (X-Wing) from the crate `hpke` and from `@panva/hpke-noble`.
It is commit 07ea03b, which the next one reverts.

Measured with [`bench/sealing`](../../bench/sealing) ([raw figures](../../bench/results/sealing.csv)) on 868ccd0 and on the hybrid built over it. The library had 400,000 documents of 100 bytes, so its queries had their full size and its
replies did not. It was one busy 32-core machine and the development profile, so times are the least of their runs. The line had 25/3 Mbit/s and a round trip of 30 ms.

| | X25519 | Hybrid |
| --- | --- | --- |
| A prepared set, of which a relay may keep 200 KB for a device | 66 KB | 110 KB |
| The 40 keys, which a command fetches at every start | 4.3 KB | 51 KB |
| A server opens one query | 0.034 ms | 0.121 ms |
| Sealing a set in Rust | 1.2 ms | 4.1 ms |
| Sealing a set in Chromium | 13 ms | 44 ms |
| Sealing a set in Node 20 | 28 ms | 137 ms |
| `get` from a cold start | 384 ms | 678 ms |
| `get --long=4` | 999 ms | 1,649 ms |
| `get --long=16` | 3,425 ms | 5,409 ms |

**We kept X25519.** For an open reader whose set is waiting at the relay, the hybrid is as good as free: the same aim goes up, and the servers take 0.09 ms longer (calculated; we did not time that click).
But every other set is sealed and uploaded after the click: a command's, a second try's, a search's four, and all but one of a long retrieval's. Each is 44 KB longer, which is 116 ms at 3 Mbit/s.
Faster code would not change that. Neither would ML-KEM-512, which would still add 82 ms (calculated).

We did not build the hybrid for waiting sets alone. A relay is the one party that can record sealed queries, and it could refuse every such set and so be sent the weaker kind. It would still protect
readers from a relay that only logs, and a tenant who fears a quantum computer may think that worth two kinds of key. Reusing one key agreement for an hour of queries would be cheap, but would let servers link a reader's queries.

**Our wrong guess** was that the reader's sealing time would decide it. In Chromium that grew by 31 ms, and the upload by nearly four times as much.
