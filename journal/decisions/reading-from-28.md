# Reading from 28 whole servers

## The problem

A write is on 34 servers. If the other 6 return empty or far behind, and 6 more go, 34 are up and 28 are whole. The usual query decodes from 32.
On real processes at `4d0bcc67`, 1,442 of 1,653 reads were refused until the six were ready, after 28 s, and most were told "overloaded" ([bug 53](../bugs/bug-53-an-outage-that-moves.md)).
We had called that unavoidable. It is not: each axis costs 4 answers, and the same pieces answer a query of one axis.

## What it costs

Computed for 400,000 full documents.

| | Two axes, 6 down | One axis, 28 whole |
| --- | --- | --- |
| The reader sends | 0.07 MB | 4.5 MB: 1.8 s at 20 Mbit/s |
| The same without a relay | 0.2 MB | 17 MB |
| The relay sends / takes in | 0.2 / 3.0 MB | 14 / 7.4 MB |
| Queries that a server reads from one relay | 4,300 a second | 300 |

So three relays would each need 23 Gbit/s to carry the peak this way. Reads that find no room are told that servers are rebuilding.

## Measured

`lanternfold-trial run --documents 10000 --sizes full --rate 5 --writes 0.5 --seconds 30`, with servers 0 to 5 wiped at 5 s and 6 to 11 paused from 8 to 29 s. One run each of one seed, on 4 cores of a busy machine.
`4d0bcc67` refused 27 of 157 reads, 12 of them for "overload". A development build of this change refused none, and its longest wait was 0.9 s. Nothing was measured at full size.

## Choices

A review made within the project attacked the design on paper, and most of these answer it.

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| Who picks the axes? | The gatherer refuses a usual query with `FewWhole`. That holds for one try by one route, so nothing is remembered | A pin hears 21 servers, and cannot count 28. If the word held for the whole read, one lying relay would make every hedge megabytes long |
| How does 4 MB reach the relay? | In parts (`Park`), which count as the memory of a call | One request needs every limit raised fourfold, and a page cannot see how far an upload has come |
| How does the snapshot outlast the upload? | It is pinned afterwards. N is rounded up to 256, so that the set still fits | Servers keep a snapshot for 8 s, so lines under 4.4 Mbit/s would never finish |
| Does sending make an attempt less late? | No. It puts off the cap, and hedges wait their turn to upload | A relay could then hold any read for 90 s by saying `FewWhole` |
| When does a server turn a query away? | At once if it lacks over 24 pieces | It held queries for 3 s when it lacked up to 512 |
| Where do 32 votes come from? | A server votes once it has the history, without its pieces. Tested with new relays, new devices and no librarian | |
| Are such queries probed? | No. Of 28 answers none is spare, and probes of two axes are refused meanwhile, which convicts nobody | |

The axes are a field of their own beside the span, and the masks bind them. Seven down is still refused. The page's pause for aiming follows a rehearsal, which now aims blank pads of the same size.

## What failed

- **`Behind` as the sign of a server that is up but not whole.** Servers that are still loading say it too, so reads went on with half of a library loading, which a fault test forbids. Hence `Rebuilding`.
- **Renewing an attempt's turn only when a part leaves.** On a line of 40 KB/s it lapsed during the last four parts, and a hedge began a second upload. Each reply renews it now.

## Left open

- ([Peers now rebuild](peers-rebuild.md), as proposed here.) Rebuilding is as slow as before, 4.3 MB/s. `repair.rs` paces itself to 120 MB/s of fetched pieces, and needs 24 for each, so its ceiling is 5. A rate of 100 MB/s would take 19 Gbit/s into one server.
  The best design so far, which is not built, has a whole peer rebuild each piece and send that alone: 59 MB/s into each of 39. Partial sums along a chain cannot be checked, and save no traffic.
- A query and its aim must fit a request of 1 MiB, so a library of over 34,559 stripes is refused as before.
- Without a relay nothing can be sent ahead. While writes go on, that takes a line of about 17 Mbit/s at full size.
- The relay could reduce the aim to each share's 6 rows, and send 200 KB in place of 500, if each mask bound those rows.
