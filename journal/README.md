# The journal

The journal says why Lanternfold is built as it is. Each entry covers one decision: the problem and how we knew of it, what was tried
and with what figures, what was chosen, and what we guessed wrongly. Where a losing option was built, its commit is named,
or the entry says that it was never committed.

Read [ARCHITECTURE.md](../ARCHITECTURE.md) first, since the entries use its words. An entry records what was true when it was written. One that a later
decision has changed says so in its first lines, and is marked † below. For the system as it is now, see [the protocol](../docs/protocol.md) and
[the capacity guide](../docs/capacity.md).

## Ten entries that explain today's design

They follow a retrieval, then a write and a search, and end with how we know that it works.

| Entry | The question that it answers |
| --- | --- |
| [scheme-and-layout](scheme-and-layout.md) † | Why this retrieval scheme? How is padding kept off the disks, and what does a missing name fetch? |
| [sums](sums.md) | How does one scan decode from 32 servers, or from 37 in half the bytes, and who waits in an overload? |
| [one-round-trip](one-round-trip.md) | How can the pin, the catalog and nearly all of the query be taken off the path from a click to the document? |
| [catalog](catalog.md) | How does a device find and verify one of 400,000 documents without asking about it, after a small download? |
| [two-halves](two-halves.md) † | How did 4 servers learn what was read by timing the reader, and what stops that now? |
| [scan-planes](scan-planes.md) | How was the scan made about twice as fast, by multiplying in 24 bit planes? |
| [one-queue](one-queue.md) † | One fair queue for relays and servers, one rule for hedging, and why servers are told no deadline |
| [register-and-failover](register-and-failover.md) | How does a commit get one winner, with several librarians and no election? |
| [text-index](text-index.md) | What is in the index's blocks, how well does it rank, and how does a device know which document a number means? |
| [simulation](simulation.md) | What did a thousand simulated runs with random faults find? |

## History

The other entries tell how it came to be so: one fault, attack, feature or measurement each. Read one before you change what it is about.

### Retrieving a document

| Entry | The question that it answers |
| --- | --- |
| [query-shape](query-shape.md) † | Why is a query sent as two short factors, and why through a relay? |
| [expiring-keys](expiring-keys.md) | How do sealing keys change every hour without a clock or a round trip, and should they withstand a quantum computer? |
| [long-documents](long-documents.md) | How are documents compressed, and how is one of several slots fetched without showing its length? |
| [index-blocks](index-blocks.md) | Where does the index of the text lie, and how are 16 of its blocks fetched for less than one document costs? |
| [search](search.md) | How is a case found by its name, citation or docket number, on the reader's own device? |

### Writing, storing and operating

| Entry | The question that it answers |
| --- | --- |
| [replica-writes](replica-writes.md) | How does a write reach many replicas when the librarian sends it only once? |
| [undoing-writes](undoing-writes.md) | Where can deleted documents and a log be kept, so that no query scans them and no thief can push them out? |
| [shard-format](shard-format.md) | Why does a server keep a file for each piece, and copy them all into huge pages? |
| [healing](healing.md) † | How does a server that is late, empty or damaged catch up, and why does its disk not fill? |
| [roster-and-credentials](roster-and-credentials.md) † | How do 40 operators set up a library, and change it while it runs, without sharing keys? |
| [replacing-the-root-key](replacing-the-root-key.md) | How does a tenant get its library back from a thief of its key, and enrol 40 operators? |
| [revoking-a-librarian](revoking-a-librarian.md) | How can a stolen key lose its force, when the newest head bears its signature? |
| [operators-mistakes](operators-mistakes.md) | Can a step that is left out, or done twice, lose documents? |
| [doctor](doctor.md) | How does trouble show, when any node may lie about it? |
| [versions](versions.md) | How do they upgrade one at a time, and go back? |

### Parties that lie

| Entry | The question that it answers |
| --- | --- |
| [a-busy-pause](a-busy-pause.md) | How did a relay time the decoding although it had a thread of its own, and how could a writer mark a document? |
| [naming-liars](naming-liars.md) | How does a relay, which cannot read answers, prove which servers give wrong ones? |
| [no-final-word](no-final-word.md) | What does a reader do about a relay that refuses, stalls or returns rubbish? |
| [one-hostile-party](one-hostile-party.md) | What harm could one bad key, slow server, flooding writer or unknown file format do, and what limits it now? |
| [bounded-shares](bounded-shares.md) | How did a stranger, a relay and a writer each take most of a node, and how is work charged for now? |
| [access-control](access-control.md) † | Who may connect to a node, and how much may they take of it? |

### In a browser

| Entry | The question that it answers |
| --- | --- |
| [reader-in-typescript](reader-in-typescript.md) | How can a web page be the whole reader, and what does that cost? |
| [front-and-sign-in](front-and-sign-in.md) † | How does a page reach the library and sign a person in, without giving a relay a token that it could use? |
| [page](page.md) † | How does a page show PDFs and search 400,000 names without loading anything on demand, and what can a relay still time? |
| [a-quicker-page](a-quicker-page.md) | Which work can a page at 400,000 names avoid on a visit and on a keystroke, and where did its memory go? |
| [reading-with-links](reading-with-links.md) | When is a citation looked up, how do Back and reflowing work, who guesses details, and what did a day's research show? |
| [timing-a-page](timing-a-page.md) | How did a relay see what a browser was drawing, and why does a page now talk only to its own host? |
| [attacking-the-open-page](attacking-the-open-page.md) | How could a relay get around the page's quiet, and which fork did following let back in? |
| [forks-sign-ins-and-citations](forks-sign-ins-and-citations.md) | What did the page leave on a shared computer, which forks did the readers miss, and when was a search too sure? |
| [reading-room](reading-room.md) † | What must a page avoid, so that the browser does not give away what is read? |

### Speed

| Entry | The question that it answers |
| --- | --- |
| [scan-on-a-card](scan-on-a-card.md) | How does a graphics card scan a changing shard in Rust, and how are its sums checked? |
| [scan-kernel](scan-kernel.md) † | What did the kernel before it gain from Strassen's and Winograd's methods? |
| [scan-schedule](scan-schedule.md) † | Why does a query join a scan that goes round and round, and not wait for the next pass? |
| [messages](messages.md) | What does a retrieval cost apart from the scan, and what reduced that? |
| [many-connections](many-connections.md) | What do 3,750 open devices cost a relay, and how soon are they all back after a restart? |
| [transport](transport.md) | Why do nodes use frames of our own, when the fronts already have HTTP/2? |
| [relay](relay.md) † | Which servers should a relay ask, and when should it ask more? |
| [choosing-a-relay](choosing-a-relay.md) † | How does one slow relay not decide the slowest 1% of waits? |
| [even-queues](even-queues.md) | Why did a backlog stand at some relays with 6 servers down, and how did impatience feed itself? |
| [overload](overload.md) † | What happens when a library is offered more than it can do? |

### Measurements of whole libraries

| Entry | What was run |
| --- | --- |
| [three-versions](three-versions.md) | The peak at full size on a caseworker's line: the first version, the previous one and this one, in turn |
| [long-day](long-day.md) | An hour of moving outages, wiped disks and liars: does anything creep? |
| [cost-of-the-fixes](cost-of-the-fixes.md) | A small library at a light load, before and after about 60 bugs were fixed |
| [caseworkers-line](caseworkers-line.md) | The peak as a caseworker feels it, on a line of their own and reading once in 100 s; what each change to the path gained; 60,000 following devices |
| [peak-on-forty-servers](peak-on-forty-servers.md) | 400,000 documents at 600 retrievals a second on 320 and 480 cores, with 6 down, slow servers, bursts and overload |
| [baseline](baseline.md) † | The first version against later ones, on one machine |
| [one-cell-run](one-cell-run.md) † | 20,000 documents at 600 retrievals a second on 40 machines, with faults and power loss |
| [full-size-run](full-size-run.md) † | 400,000 documents (100 GB) on 480 to 960 cores, with slices and with replicas |
| [wide-run](wide-run.md) † | 20,000 documents on up to 16 replicas, on 254 machines |
| [idle-work](idle-work.md) | What an idle node does among 40, 320 and 2,000 servers |
| [six-hundred-machines](six-hundred-machines.md) | 18 replicas on 628 machines, through three faults; and 4 million documents on paper |

### Tests and reviews

Every review and audit here was made within the project, by someone who had not written the code. None is a third party's.

| Entry | The question that it answers |
| --- | --- |
| [trial-and-checkers](trial-and-checkers.md) † | How are real processes put under load and faults, and how is the record of a run judged? |
| [hostile-seeds](hostile-seeds.md) | What did they find once servers and relays could lie as well as fail? |
| [a-long-search](a-long-search.md) | What did a hundred thousand further seeds find? |
| [privacy-evidence](privacy-evidence.md) † | How is privacy tested, in the algebra and on the wire, and which leaks did that find? |
| [checking-the-checkers](checking-the-checkers.md) | Would the tests notice a bug, and what had they been excusing? |
| [test-times](test-times.md) | Where do the tests' minutes go, and why did some fail now and then? |
| [audit](audit.md) † | What did seven rounds of checking the promises from outside find? |
| [hostile-review](hostile-review.md) | What did an attack on the code find, and which attacks failed? |
| [attacking-the-open-reader](attacking-the-open-reader.md) | What can a relay, a reader or a thief do with following, settling and a revocation? |
| [attacking-the-search](attacking-the-search.md) | Do the search of the text, citations, Back or expiring keys leak anything? |
| [a-first-reading](a-first-reading.md) | Where did an engineer who was new to the code get lost? |
| [a-second-reading](a-second-reading.md) | And where did the next one, after the crates were split? |

### The shape of the code

| Entry | The question that it answers |
| --- | --- |
| [crates](crates.md) | How was the top crate split, and how little could be deleted? |
| [fewer-limits](fewer-limits.md) | How did 173 time constants become 107, and which values moved? |

## Words that the entries use

| Word | Meaning |
| --- | --- |
| promise 1 to 4 | [The README's four](../README.md#what-it-promises): privacy, exact bytes, retrievals with 6 servers down, and durable, visible uploads |
| the peak | 600 retrievals and 10 writes a second, the load that the library is meant for |
| p50, p99 | The median wait, and the wait that the slowest 1% exceed. "A refusal" in its place means that over 1% were refused. |
| full, mixed | A generated library in which every document fills its slot, or one with sizes spread evenly up to that |
| direct, relayed | A reader that asks the servers itself, or one that goes through a relay |
| batch | The queries that share a server's scan at one time |
| hedge | A second request, sent to another node because the first is late |
| to drip | To reply truthfully, but as slowly or in as small pieces as will be tolerated |
| sitting | A set of runs made together on the same machines. Figures from different sittings should not be compared. |
| stolen time | Processor time that a virtual machine's host gave to others |
| seed, story | A simulated run whose faults are drawn at random from a number, or one whose faults follow a script |
| `88e7430` | The commit at which a review found several leaks and outages, and after which much was redesigned. Entries often compare with it. |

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
| the crates `trust`, `catalog`, `transport`, `gather`, `scan`, `search`, `register`, `monitor`, `doctor`, `indexer` | Modules of the same names; [ARCHITECTURE.md](../ARCHITECTURE.md) says in which crate |
| `deploy` | The crates `node`, `operations` and `testbed` |
| `Device`, `lanternfold cluster` | `Client`, `lanternfold-trial cluster` |
