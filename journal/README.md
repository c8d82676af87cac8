# The journal

One file for each design decision: the problem and how we knew, what was tried with its numbers, what was chosen, and
what we guessed wrongly. Where a loser was built, its commit is named.

## The design

| Entry | Decides |
| --- | --- |
| [scheme-and-layout](scheme-and-layout.md) | Stripes of like-sized documents, with no padding stored or scanned; what a missing name fetches |
| [query-shape](query-shape.md) | Two factors through a relay, against a plain vector and against asking directly |
| [shard-format](shard-format.md) | A file for each piece; huge pages in memory |
| [transport](transport.md) | Our own frames over TLS, against HTTP/2 |
| [messages](messages.md) | What a retrieval costs apart from the scan: copies, keys, allocators, and above all bytes |
| [long-documents](long-documents.md) | Compression, documents of several slots, and who chooses the class of a retrieval |
| [catalog](catalog.md) | An index of short hashes for retrieving and a listing for searching; binding a document from inside its slot |
| [register-and-failover](register-and-failover.md) | etcd, and librarians that need no election |
| [healing](healing.md) | Catching up, rebuilding, scrubbing and bounded space |
| [roster-and-credentials](roster-and-credentials.md) | Keys that operators make themselves; changes without a restart |
| [versions](versions.md) | Agreeing on a version, upgrading in turn and going back; the known answers |
| [doors](doors.md) | Who gets in, and how much they may take |
| [front-and-sign-in](front-and-sign-in.md) | HTTPS for pages with no preflights; a provider's tokens that are of no use to a relay |
| [one-hostile-party](one-hostile-party.md) | Keeping what cannot be read; formats; bad keys; dripping peers; floods |
| [naming-liars](naming-liars.md) | Probes that look like readers, verdicts that liars cannot steer, and correction in constant work |
| [two-halves](two-halves.md) | A reader whose decoding no peer can time; the leak that we had listed as defended |
| [reader-in-typescript](reader-in-typescript.md) | The same two halves in a page: workers, pauses that fit the device, and what 400,000 names cost there |
| [no-final-word](no-final-word.md) | What a reader does about a relay that refuses, stalls, drips or returns rubbish |
| [reading-room](reading-room.md), [search](search.md) | The page, and finding a case by its name, citation or docket number |

## Speed

| Entry | Decides or measures |
| --- | --- |
| [baseline](baseline.md) | The first version against the present one |
| [scan-kernel](scan-kernel.md) | Strassen's and Winograd's tricks on the field's multiplier, since replaced |
| [scan-planes](scan-planes.md) | The product in 24 bit planes, units that own their columns, and rests on a shared machine |
| [scan-schedule](scan-schedule.md) | A circular scan, against back-to-back passes |
| [relay](relay.md) | Whom to ask, and hedges that fed on themselves |
| [choosing-a-relay](choosing-a-relay.md) | A late pin goes to a second relay |
| [overload](overload.md) | Shedding whole retrievals |
| [replica-writes](replica-writes.md) | Replicas copy a write from each other, so the librarian sends it once |
| [one-cell-run](one-cell-run.md) | 600 a second on 40 machines, with faults and power loss |
| [full-size-run](full-size-run.md) | 100 GB on 480 to 960 cores; slices against replicas |
| [wide-run](wide-run.md) | Up to 16 replica cells, on 254 machines |

## Evidence

| Entry | Shows |
| --- | --- |
| [trial-and-checkers](trial-and-checkers.md) | Load and faults on real processes, and how a history is judged |
| [simulation](simulation.md) | A thousand seeds, and the bugs that they found |
| [hostile-seeds](hostile-seeds.md) | Servers and relays that lie, drip, equivocate and accuse, drawn from a seed |
| [privacy-evidence](privacy-evidence.md) | The exact test, the wiretap, and three real leaks |
| [checking-the-checkers](checking-the-checkers.md) | Planted bugs outside the product; excuses that hid a real failure |
| [hostile-review](hostile-review.md) | A relay that learned of the target from sums of the wrong width, the lesser findings, and the attacks that failed |
| [audit](audit.md) | What an independent audit and a newcomer's reading found |

## Former names

Entries keep the names that the code had when they were written.

| Then | Now |
| --- | --- |
| `Door`, `Guest` | `AccessControl` and `Caller`, in `protocol/src/access.rs` |
| `Fleet` | `Members`: one version of the roster, with a link to each node |
| `Standing` | `ServerRecord`: what a relay or reader has found one server to be like |
| `Ledger`, `Holding` | A server's `Inventory`, and a `LocalPiece` in it |
| rider, passenger, boarding | An `ActiveQuery` of the scan, and its joining the scan |
| `Cover`, `Race` | The reader's `FixedDelay` and `Failover` |
| `Place` | A document's `Location` in the catalog, or a `Permit` in a queue |
| sentence | A liar's exclusion |
| `Desk`, `Shelf` | The reading room's `Backend` and `SearchIndex`; the librarian's `StripeCache` |
| `Outlook` | The monitor's `CellHealth` |
| `Blow` | The simulation's `MachineFault` |
| the crates `trust`, `catalog`, `transport`, `gather`, `scan`, `search`, `register`, `room`, `deploy`, `monitor` | Modules of the same names; [ARCHITECTURE.md](../ARCHITECTURE.md) says in which crate |
