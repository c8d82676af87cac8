# Access control: who gets in, and how much they may take

> **Superseded in part.** Rates are now [charged before the work, from one table](bounded-shares.md), and strangers share one allowance. The rest stands.

## The problem

Servers and relays are not trusted, any of 60,000 caseworkers' devices may be stolen, and anyone at all can reach a
port. A release build aborts on a panic, so one bad input is one dead node, and the same input sent seven times stops
the library.

## The design

Both ends of a connection prove a key in the TLS handshake. A node's role comes from the tenant's roster, and a
person's from a credential that the tenant signed. Every kind of node takes its requests through the same `AccessControl`, and one table in
`crates/protocol/src/messages.rs` says which roles may send each request. Expiry and revocation are checked at every
request, so they reach open connections.

Limits belong to a key, over all of its connections:

| Caller | Connections | Memory set aside | Rate |
| --- | --- | --- | --- |
| Not yet known | 512 in all; a new one displaces the oldest; 5 s to greet | one 4 KiB frame, after TLS | |
| A person | 4 × rate, at least 32 | 1 MiB × rate, from 32 MiB to 2 GiB; 4 GiB for all people together | the credential's, with 5 s of burst |
| A server | 64 | 64 MiB | none at first; now [16 MB a second](one-hostile-party.md) |
| A relay or librarian | 256 | 2 GiB | none |

A request has 60 s to arrive, and a reply 30 s to leave.

## What the first version got wrong

It limited the length of a frame, and we took that for a limit on memory. Reading it as an attacker would showed that
it was not. All of these were fixed in 7f3a8e7 and 3101ab6. The factors are worked out from the sizes of the types.

| Hole | Fix |
| --- | --- |
| Memory was set aside after a body had been read, so bodies that never ended were not counted. | Set it aside from the header, and skip the body of a call that is refused. |
| Every call counted as 256 KiB, but 35 bytes can ask for a 1 MiB blob and never read it. Servers had 2 GiB each to do that with. | Such replies carry their own reservation until they have left. Servers get 64 MiB. |
| An empty item is 1 byte on the wire and 32 in memory. A 4 MiB reply from one hostile server could cost a reader 128 MiB. | Lists of small items have limits of their own. |
| A request was decoded before its sender's role was checked, and a peer's manifest before its hash was. | Check first. |
| A compressed blob could be padded to 4 MiB, for relays to cache and pass on. | Bound the compressed length too. |
| One reader could fill a relay's queue of pins with pins that it cancelled at once. | Cancelled pins give up their places. |
| A refusal's words reached the reader's terminal with any control characters in them. | They are cleaned and cut as they are decoded. |
| A rogue librarian could crash a scan with a piece of odd length, or a reader with a slot outside the library. The reader would have died instead of sending its query, which shows the name. | The scan ignores the excess. The reader queries, and then fails verification. |

The reading room's port had a like hole, found later: it waited for ever for a request's head. It now waits 30 s.

Growth of a node's peak memory under each attack in `crates/lanternfold/tests/access/abuse.rs`, with 9 servers, test
builds and a busy 32-thread Xeon (16 cores). Other callers write and read meanwhile.

| Attack | Server | Relay | Librarian |
| --- | --- | --- | --- |
| 20 MB of garbage instead of TLS | 0 MB | 3 MB | 0 MB |
| 1,200 unfinished handshakes | 65 MB | 66 MB | 66 MB |
| 1 MB requests of garbage and of empty items, of every kind | 2 MB | 5 MB | 5 MB |
| 120 requests of 1 MB that never end, from one reader | 40 MB | 39 MB | 41 MB |
| 2,000 large replies that are never read, by one server | 52 MB | 22 MB | |
| At the metrics port: 20 MB of garbage or of one request, then 3,000 requests that never end | 2 MB | 5 MB | 5 MB |

Before the fixes the unread replies grew a server by 201 MB within their 2 s, and a huge frame got a closed connection and
no reason. With the metrics port's limit on connections taken out, the last attack grew a server by 25 MB.

## Fuzzing

`testing/fuzzing` has seven targets. Four call the decoders. Three run a whole library of production nodes in one thread
and play a hostile caller, a lying server or relay, or a rogue librarian, because the two crashes above came from
messages that decode perfectly well. The normal tests run them on edited seeds, and `testing/fuzz/run` under libFuzzer.

The first mutation test made random edits, and passed at once. We then took five checks out of the code, and it noticed
only two: a few hundred random edits seldom land on the one byte that matters. It now also tries each early position
in turn, with a large number and with a longer list, and caught the other three.

libFuzzer, 300 s for each target on the same busy machine, with overflow checks and without sanitizers, found nothing:

| frame | message | file | text | caller | liar | rogue |
| --- | --- | --- | --- | --- | --- | --- |
| 7,683,062 runs | 5,447,740 | 1,941,611 | 2,211,939 | 24,726 | 9,514 | 67,635 |

The last three are shallow at those counts, and `liar` never got beyond one edit. They deserve hours.

PDFs are not among those targets. (This paragraph is of `88e7430`, when the reading room drew them. The test now gives the same
files to the process that reads an upload's text.) A panic or an endless loop in the drawing is allowed, since it has a process of its own,
so what counts is what the reading room makes of it. `crates/lanternfold/tests/access/pdfs.rs` gives a real room 532 edits of
one small PDF: each number in turn replaced, and random bytes. It drew 458, called the rest unreadable, and went on. The test
fails if the limit on a picture's size is raised. It is not guided by coverage, and has no embedded font or compressed picture.

## What is not defended

- Floods of handshakes, rates across nodes and a full queue of writes: see [the threat model](../../docs/hostile-parties.md#what-is-not-defended).
- etcd is trusted: its replies are neither bounded nor fuzzed.
