# Servers certify a head before a device goes by it

## The problem

One librarian's signature made a head, and one server's word put it in a pin. So a thief of that key could show a device a snapshot that the revocation then dropped, and devices had to forget at every revocation.
That also made them forget real rollbacks ([bug 493](../bugs/bug-493-a-fork-behind-the-oldest-manifest.md)), and still missed an honest head that a thief had displaced ([bug 661](../bugs/bug-661-a-displaced-head-outlasts-a-revocation.md)).
A listing could likewise rest on a head that few servers had ([bugs 572](../bugs/bug-572-a-head-that-never-spread.md) and [761](../bugs/bug-761-a-listing-ran-ahead-of-a-read.md)), and each had got a rule of its own.

## The design

A server votes for a snapshot that is in the history which it has stored and applied. A device moves its mark to a head that it reads or lists only with the votes of 32 shares.
A relay collects them once for each head. The reader asks beside its queries, and not at all if the head is its mark already.

A revocation keeps the newest snapshot that 18 of at least 34 servers hold, counting each for all ancestors of its own. Of 32 voters at least 22 reply honestly, and at most 12 servers can name a history without the snapshot.
Before, 5 servers sufficed. So 6 that a thief had led to a higher number on another branch, with 4 liars, could have had the tenant endorse a history without an acknowledged write. We found that while writing down this argument.

## What was considered

The first design had a round of voting in each commit, 34 votes, and servers that apply only certified heads. A review made within the project attacked it on paper.

| Finding or option | Outcome |
| --- | --- |
| With 34 votes, 6 servers down and one that is slow or withholds would hold up reads that complete today | 32, as many as decode. `reads_go_on_with_six_servers_down_and_two_more_…` shows it. Smaller schemes need more, which `Scheme::vote_quorum` works out |
| A vote that names the roster is spoiled by every `revoke` | It names none. It is signed on demand, so a server that replaces another simply votes too |
| One vote for each number still certifies forks, through a child of the rival | A vote is for what is applied, and a running server applies only descendants |
| Votes that are split with no thief, after the register was emptied | There is no vote to release: the register decides, as before, and [an epoch](epochs.md) gives up what cannot be rebuilt |
| 24 of 34 at a revocation has no slack for a wiped voter | 18, which leaves 4 |
| Votes of one cell, the oldest | Reads go on with different shares out in each replica, so any server of a share votes for it |
| The answers as the certificate, with a vote in each | No further request for a read, but listings need one anyway. One mechanism is less than two. Such votes could be keyed hashes, which take microseconds to check. But the mark could then be synced to disk only after the answer, which adds to the wait |
| Servers hold only certified heads, and store the certificate | **Not built.** It would delete void heads, and keep a thief's phantom head from stalling reads until the revocation. It costs every commit a round and a write to disk, and changes how heads spread, how servers start and how votes are released |

## What failed

A share's vote was first asked of its servers in turn, and again only when all had failed. With one replica paused and connections being reset in the other, 2 of 10 direct reads then ran out of time. Each server is now asked again by itself.

A server first looked for the snapshot among its manifests. A purge takes those at once, while the snapshot is still read for 8 s, so seed 2131 had two reads told that a committed snapshot was lost.
It now votes for whatever it answers from, and calls an older snapshot expired, at which the reader starts afresh.

It was first held back because `a_burst_is_refused_nothing_through_four_relays` then had 8 of 439 reads refused. No certificate is asked for during that burst, but the first reads drew other numbers from the seed.
We guessed that relays should turn hedges away before first tries, which changed nothing. [The cause was in the reader](../bugs/bug-50-a-burst-was-shed-too-early.md).
A later change shifted the numbers again, and the test passed by itself in 48 seeds. So we checked the fix with that change switched off: 8 refused without it, and none with it.

## What it costs

A commit costs nothing more. A read at a head that is new to the device sends one more request, of about 135 bytes, gets 2.1 KB, and checks 32 signatures, all beside its queries.
That adds no round trip. Checking took 1.2 ms, beside 0.85 ms for a pin (medians of 301, in the tests' build on a busy machine), and is done while the servers scan. A relay makes 40 calls for each head.

A listing at a new head takes one more round trip, and is refused with fewer than 32 shares up, where 21 used to do. An export takes no certificate.

## What it deleted

`OfferHead` with its two checks, pinning until a head had spread, the epoch of a revocation, and a head's second test of validity, that of being *void*. Whoever holds a head now only asks whether it would still verify.

## What is left

Servers still store a head on one librarian's word. So a thief can stop reads until it is revoked, and a server whose head no longer verifies still falls back to the endorsed one. A declared loss needs that rule in any case.
Servers that have all been restarted under a thief's higher head on another branch apply it, and a device then reports a fork until the tenant declares the loss.
