# Charging for work before doing it

## The problem

A review of `8ac5056` found four ways for one party, or for plain bad luck, to take most of a node.

| Who | How | Effect |
| --- | --- | --- |
| A relay | 3.2 MB a second of `GetBlob`, each cancelled | 91% of a server's capacity |
| A stranger | 500 HTTP/2 connections of 64 requests, each with 450 empty headers and no body | 2.4 GB of a front's memory |
| A writer | 256 writes at once, each to another stripe | Another's write took 2.75 s for 17 ms |
| Nobody | A checkpoint, on a server with up to 4 cores | 1.5 s of silence |

## What we had believed

- **That a request costs what its reply weighs.** Servers were charged once the reply was there, so a cancelled request was free. Relays
  were not charged at all, because their queries must not be. A reader's blob cost a twentieth of a retrieval, which allowed 200 MB a second.
- **That a stranger holds only what we read.** We counted the bytes of passes. We did not count the request around them, whose headers
  we kept without using them, and we checked the sum only when a new connection came.
- **That half a queue is a fair share.** It bounds the places that a writer takes, and not the wait behind them.
- **That a runtime with one thread is a simulation.** `offload` ran long work in place there. Later, small servers were given such a runtime
  because it is quicker, and nobody thought of `offload`. A simulation now says that it is one.

Each rule had been added where a fault was found, and none said what a new message should cost.

## The design

**One table.** [`costs.rs`](../../crates/protocol/src/costs.rs) prices every request, with no default, so a new one does not compile until it has a price.
An account has three rates.

- *Messages* are charged by whoever reads the connection, before it reads on. That covers what never becomes a request: malformed frames, forbidden
  ones, and cancellations of calls that do not exist.
- *Bytes* are charged at the longest reply that the request can have, before it is served. The difference is given back when the reply is there. So
  a short manifest stays cheap, and a cancelled blob costs a whole one.
- *Retrievals* are a person's rate, as before.

They are separate so that a relay which waits for history does not wait with its queries.

| Other option | Why not |
| --- | --- |
| Charge the true cost afterwards, also on cancellation | Thousands of requests begin before the first is charged |
| Refuse what is over the rate | It fails an honest repair, and a flood does not mind |
| Fair queueing of the threads among accounts, with no rates | It wastes nothing, but one caller could still take all of the threads that the scan competes with. Not built |
| A rate for a relay's queries | A library's only relay needs the whole scan. That is shared out in the scan's queue |

**Strangers** have no account, so all of them at one port share [one allowance](../../crates/net/src/transport/strangers.rs), and both kinds of port
use the same code. It has 512 places, 4 MiB and a rate of handshakes. A request counts as 6 KiB from its first byte, its headers are dropped before the next
request is read, and the sum is checked whenever it grows. While a pass is being checked, the rest of the body is read and counted, because HTTP/2 would keep
each of its frames, however short, in a record of its own. The price is that a flood of handshakes now keeps new connections out at a lower rate than would
have used up the processor. We prefer that to slowing those who are connected.

**Writers take turns.** A commit takes each writer's first write, then each one's second, and so on. The common queue of 512 is gone, with its time
limit: a write holds one of its writer's 256 places until it has left the queue, cancelled or not.

**Accounts are closed** once they hold nothing and owe nothing. They used to stay for every key that had ever come.

## What the tests showed

| Test | Before | After |
| --- | --- | --- |
| Blobs read for a relay that asks and cancels 10,000 times in 10 s | 10,000 | at most 240, and so for a server and a reader |
| Time to read 30,000 cancellations of no call | 5 ms | 1 s |
| The commit that takes a write which comes just after 249 of another writer's (simulated) | the 11th, which was the last | by the 3rd, also behind three such writers |
| A front's growth under the 32,000 requests | 2,318 MB, with 32 threads | 36 to 41 MB, with two |

Our first bound on strangers still let the front grow by 115 MB. A connection that is told to go keeps its memory until its task next runs, and in a flood that
is after every other connection's. The second had newcomers go first while memory was short, and an older test showed that squatters then kept their places. Now the
oldest go first, and newcomers only while 8 MiB are still on their way out. Another older test found that we had dropped the least charge for a piece, so that
a flood of tiny ones was nearly free.

We did not repeat the review's measurements of a server's capacity, of the write's 2.75 s, or of the checkpoint on a running library.

## What is left

- A flooding writer makes each commit as large as one may be. The others wait for up to two of those, which is far longer than on an idle librarian.
- Nothing counts HTTP/2's own frames, such as pings, or requests that a stranger resets at once.
- The limits are per key. Enough keys together can fill what all people share: 128 of the usual rate for the memory of calls, and 820 for what is kept between calls.
