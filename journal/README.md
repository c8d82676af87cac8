# The journal

The journal says why Lanternfold is built as it is. Each entry covers one decision: the problem and how we knew of it, what was tried
and with what figures, what was chosen, and what we guessed wrongly. Where a losing option was built, its commit is named,
or the entry says that it was never committed.

Read [ARCHITECTURE.md](../ARCHITECTURE.md) first, since the entries use [its words](../docs/words.md). An entry records what was true when it was written. One that a later
decision has changed says so in its first lines, and is marked † below. For the system as it is now, see [the protocol](../docs/protocol.md) and
[the capacity guide](../docs/capacity.md).

After the entries to begin with come the other [decisions](#decisions), the [measurements](#measurements) and [the entries' words](#words-that-the-entries-use). [The bugs](bugs/README.md) have a list of their own, and so have [the changes that led to release 0.1](changes-until-4d0bcc67.md).

## Entries that explain today's design

Read them in this order. They follow a retrieval, and the last three a write and what keeps it from being lost.

| Entry | The question that it answers |
| --- | --- |
| [scheme-and-layout](decisions/scheme-and-layout.md) † | Why this retrieval scheme? How is padding kept off the disks, and what does a missing name fetch? |
| [sums](decisions/sums.md) | How does one scan decode from 32 servers, or from 37 in half the bytes, and who waits in an overload? |
| [priced-spares](decisions/priced-spares.md) | Which servers does a relay ask, and when is a spare worth its bytes? |
| [refusing-at-the-door](decisions/refusing-at-the-door.md) | How does a relay tell an overload from a burst, and answer or refuse within a second or so? |
| [scan-planes](decisions/scan-planes.md) | How was the scan made about twice as fast, by multiplying in 24 bit planes? |
| [packed-shard](decisions/packed-shard.md) | How is the shard held once, in the kernel's order, while writes land and queries name old snapshots? |
| [regions](decisions/regions.md) | How does a plain read come to scan documents alone, in a library that is already stored? |
| [one-schedule](decisions/one-schedule.md) | How do long reads, rebuilds and commits share a server with plain reads, and long reads a pass? |
| [catalog](decisions/catalog.md) | How does a device find and verify one of 400,000 documents without asking about it, after a small download? |
| [one-round-trip](decisions/one-round-trip.md) | How can the pin, the catalog and nearly all of the query be taken off the path from a click to the document? |
| [two-halves](decisions/two-halves.md) † | How did 4 servers learn what was read by timing the reader, and what stops that now? |
| [retries-without-a-deadline](decisions/retries-without-a-deadline.md) | When does a reader try another route, and when does it give up, without guessing why a read is slow? |
| [register-and-failover](decisions/register-and-failover.md) | How does a commit get one winner, with several librarians and no election? |
| [provable-history](decisions/provable-history.md) | How does a device know that the library has not gone back, from one stored head and a Merkle proof? |
| [cold-starts](decisions/cold-starts.md) | Why must servers that start all at once wait for a librarian? |

## Decisions

These are the other entries of [`decisions/`](decisions). Read one before you change what it is about.

### Retrieving a document

| Entry | The question that it answers |
| --- | --- |
| [query-shape](decisions/query-shape.md) † | Why is a query sent as two short factors, and why through a relay? |
| [wide-rows](decisions/wide-rows.md) | How is a document of 256 MiB fetched with one set of queries, while plain reads skip it? |
| [look-ups](decisions/look-ups.md) | How does a device find a name among ten million, without holding any? |
| [batched-look-ups](decisions/batched-look-ups.md) | Why did a look-up take three times its two round trips, and what does it cost a server? |
| [sealed-documents](decisions/sealed-documents.md) | What is sealed, by whom, and what could servers still have guessed? |
| [what-a-choice-of-collection-showed](decisions/what-a-choice-of-collection-showed.md) | How could a relay tell which collection a page had chosen? |
| [rows](decisions/rows.md) | How do short documents share a seat, with no padding to scan and nothing for a relay to probe? |
| [reading-from-28](decisions/reading-from-28.md) | How does a read complete when 6 servers return empty and 6 others go? |
| [expiring-keys](decisions/expiring-keys.md) | How do sealing keys change every hour without a clock or a round trip, and should they withstand a quantum computer? |
| [long-documents](decisions/long-documents.md) | How are documents compressed, and how is one of several slots fetched without showing its length? |

### Searching

| Entry | The question that it answers |
| --- | --- |
| [search](decisions/search.md) | How is a case found by its name, citation or docket number, on the reader's own device? |
| [search-without-a-listing](decisions/search-without-a-listing.md) | How is such a library searched, and why does its ranking miss the aim? |
| [details-of-that-version](decisions/details-of-that-version.md) | How does a large library keep a replaced document from showing its old title? |
| [text-index](decisions/text-index.md) † | What is in the index's blocks, how well does it rank, and how does a device know which document a number means? |
| [index-blocks](decisions/index-blocks.md) | Where does the index of the text lie, and how are 16 of its blocks fetched for less than one document costs? |
| [hands](decisions/hands.md) † | How does a search get by with two passes over the index, and what did the design on paper forget? |
| [lists-of-runs](decisions/lists-of-runs.md) | How are phrases found in a smaller index, with no further round and no copy of the texts in records? |
| [following through purges](decisions/following-through-purges.md) | How are new documents found in seconds after a restart or during a purge? |
| [sweeps](decisions/sweeps.md) | How does a purge take a document out of a large index without the other texts? |
| [one-typed-word](decisions/one-typed-word.md) | How is `§2254(d)(1)` or `post-conviction` matched as one word, on an index that has only its pieces? |
| [one-parser-of-citations](decisions/one-parser-of-citations.md) | Why does one parser read every citation, and which forms does it know? |
| [readings-and-serials](decisions/readings-and-serials.md) | How is a phrase found across footnotes and page ends, and how does the index name a document? |
| [telling-cases-apart](decisions/telling-cases-apart.md) | When is a citation of a namesake, and how are brackets, foreign letters and garbled lists read? |

### Writing, storing and operating

| Entry | The question that it answers |
| --- | --- |
| [replica-writes](decisions/replica-writes.md) † | How does a write reach many replicas when the librarian sends it only once? |
| [undoing-writes](decisions/undoing-writes.md) | Where can deleted documents and a log be kept, so that no query scans them and no thief can push them out? |
| [what-an-upload-says](decisions/what-an-upload-says.md) | Which details may be guessed or kept, and what is a clerk told of each file? |
| [holding-a-snapshot](decisions/holding-a-snapshot.md) | How does an export finish while writes go on, and what must a purge take with it? |
| [shard-format](decisions/shard-format.md) | Why does a server keep a file for each piece, and copy them all into huge pages? |
| [healing](decisions/healing.md) † | How does a server that is late, empty or damaged catch up, and why does its disk not fill? |
| [long-documents-on-workers](decisions/long-documents-on-workers.md) | Where does a class of 15 GB lie, if 25 reads a second are to pass over it? |
| [one-share-at-the-peak](decisions/one-share-at-the-peak.md) | What does each kind of request cost one real share of ten million documents, why did the index's scan fall behind, and how fast do workers load? |
| [long-reads-at-scale](decisions/long-reads-at-scale.md) | How does a long read end when its class takes a server seconds or minutes to read? |
| [peers-rebuild](decisions/peers-rebuild.md) | Why do its peers rebuild a wiped server's pieces? |
| [rebuilding-once](decisions/rebuilding-once.md) | How do several wiped servers share each stripe's fetching, without talking to each other? |
| [roster-and-credentials](decisions/roster-and-credentials.md) † | How do 40 operators set up a library, and change it while it runs, without sharing keys? |
| [replacing-the-root-key](decisions/replacing-the-root-key.md) | How does a tenant get its library back from a thief of its key, and enrol 40 operators? |
| [rosters-name-their-ancestors](decisions/rosters-name-their-ancestors.md) | How is an old copy of the tenant's folder kept from undoing a revocation? |
| [revoking-a-librarian](decisions/revoking-a-librarian.md) † | How can a stolen key lose its force, when the newest head bears its signature? |
| [epochs](decisions/epochs.md) | Who may say that writes are lost, and how does a device go on afterwards? |
| [certified-heads](decisions/certified-heads.md) | Why do 32 servers certify a snapshot before a device remembers it? |
| [two-signatures](decisions/two-signatures.md) | How is one stolen librarian kept from changing a document, and what does that cost a write? |
| [fetching-a-roster](decisions/fetching-a-roster.md) | How does a long roster reach a device on a slow line? |
| [operators-mistakes](decisions/operators-mistakes.md) | Can a step that is left out, or done twice, lose documents? |
| [doctor](decisions/doctor.md) | How does trouble show, when any node may lie about it? |
| [versions](decisions/versions.md) | How do they upgrade one at a time, and go back? |
| [migration](decisions/migration.md) | How does a library move to a new format whole? |
| [keys-in-the-roster](decisions/keys-in-the-roster.md) | How do collections get their keys, lose members, and survive the loss of every librarian? |
| [sealed-runs](decisions/sealed-runs.md) | Where do names lie, now that servers cannot read them? |
| [importing-millions](decisions/importing-millions.md) | What limits an import, and how does it go on after a kill? |
| [corrections-and-sync](decisions/corrections-and-sync.md) | How does `sync` tell a correction, a move and a drive that is away, and why must a member say where she writes? |
| [commands-at-ten-million](decisions/commands-at-ten-million.md) | How does a command, or a commit, do without a pass over every name? |
| [backups](decisions/backups.md) | How is a library backed up with no key, in about as many bytes as have changed? |
| [moves](decisions/moves.md) | How does a document keep its history under a new name, and how does a purge find all of it? |
| [unchanged-files](decisions/unchanged-files.md) | How does `sync` know that a file need not be sent? |
| [an-offices-files](decisions/an-offices-files.md) | Which crates read Word files, mail and scans, and how well? |
| [slow-disks](decisions/slow-disks.md) | How many syncs does an upload wait for when a slow disk is needed, and how long is that disk waited for? |
| [slow-servers](decisions/slow-servers.md) | How does an operator learn which servers hold reads up, with no false alarm on a busy machine? |
| [the-desk](decisions/the-desk.md) | How does an operator join with one command? |
| [real-providers-and-etcd](decisions/real-providers-and-etcd.md) | Where did our code disagree with real etcd, nginx, sign-in providers and browsers? |

### Parties that lie

| Entry | The question that it answers |
| --- | --- |
| [a-busy-pause](decisions/a-busy-pause.md) | How did a relay time the decoding although it had a thread of its own, and how could a writer mark a document? |
| [naming-liars](decisions/naming-liars.md) | How does a relay, which cannot read answers, prove which servers give wrong ones? |
| [no-final-word](decisions/no-final-word.md) † | What does a reader do about a relay that refuses, stalls or returns rubbish? |
| [one-hostile-party](decisions/one-hostile-party.md) | What harm could one bad key, slow server, flooding writer or unknown file format do, and what limits it now? |
| [bounded-shares](decisions/bounded-shares.md) | How did a stranger, a relay and a writer each take most of a node, and how is work charged for now? |
| [access-control](decisions/access-control.md) † | Who may connect to a node, and how much may they take of it? |

### In a browser

| Entry | The question that it answers |
| --- | --- |
| [one-reader](decisions/one-reader.md) | Why does the page run the Rust client as WebAssembly, and what does that cost? |
| [reader-in-typescript](decisions/reader-in-typescript.md) † | How can a web page be the whole reader, and what does that cost? |
| [front-and-sign-in](decisions/front-and-sign-in.md) † | How does a page reach the library and sign a person in, without giving a relay a token that it could use? |
| [page](decisions/page.md) † | How does a page show PDFs and search 400,000 names without loading anything on demand, and what can a relay still time? |
| [pdfs-in-fixed-memory](decisions/pdfs-in-fixed-memory.md) | How is a PDF kept from ending the tab? |
| [quoting](decisions/quoting.md) | How does Quote leave out heads and footnotes, and when does it name an opinion? |
| [the-version-last-opened](decisions/the-version-last-opened.md) | How does the page keep a clerk from replacing a colleague's work with an edit of an older copy, without telling what she opened? |
| [a-quicker-page](decisions/a-quicker-page.md) | Which work can a page at 400,000 names avoid on a visit and on a keystroke, and where did its memory go? |
| [reading-with-links](decisions/reading-with-links.md) | When is a citation looked up, how do Back and reflowing work, who guesses details, and what did a day's research show? |
| [timing-a-page](decisions/timing-a-page.md) | How did a relay see what a browser was drawing, and why does a page now talk only to its own host? |
| [forks-sign-ins-and-citations](decisions/forks-sign-ins-and-citations.md) † | What did the page leave on a shared computer, which forks did the readers miss, and when was a search too sure? |
| [reading-room](decisions/reading-room.md) † | What must a page avoid, so that the browser does not give away what is read? |

### Speed

| Entry | The question that it answers |
| --- | --- |
| [tracing](decisions/tracing.md) | How is one slow read followed across a relay and its servers, with nothing private in the trace? |
| [scan-on-a-card](decisions/scan-on-a-card.md) | How does a graphics card scan a changing shard in Rust, and how are its sums checked? |
| [scan-slabs](decisions/scan-slabs.md) | What did preparing coefficients once for a wide band gain, and a kernel for AVX-512 without GFNI? |
| [packed-kernel](decisions/packed-kernel.md) | How near to memory and the multiplier does a product come over rows that are kept in planes? |
| [workers](decisions/workers.md) | How does an operator add machines by itself, and how does that compare with cells? |
| [copies-or-parities](decisions/copies-or-parities.md) | What should a spare worker hold? |
| [one-server-for-each-share](decisions/one-server-for-each-share.md) | What went with cells, and what was lost? |
| [scan-kernel](decisions/scan-kernel.md) † | What did the kernel before it gain from Strassen's and Winograd's methods? |
| [scan-schedule](decisions/scan-schedule.md) † | Why does a query join a scan that goes round and round, and not wait for the next pass? |
| [messages](decisions/messages.md) | What does a retrieval cost apart from the scan, and what reduced that? |
| [one-queue](decisions/one-queue.md) † | One fair queue for relays and servers, one rule for hedging, and why servers are told no deadline |
| [small frames](decisions/small-frames.md) | How do small calls pass long ones, what does a byte cost, and what holds a read's answers up together? |
| [transport](decisions/transport.md) | Why do nodes use frames of our own, when the fronts already have HTTP/2? |
| [relay](decisions/relay.md) † | Which servers should a relay ask, and when should it ask more? |
| [choosing-a-relay](decisions/choosing-a-relay.md) † | How does one slow relay not decide the slowest 1% of waits? |
| [readers-leave-slow-relays](decisions/readers-leave-slow-relays.md) | What sets the p99 when there is no scan, and how does a starved relay shed its readers? |
| [even-queues](decisions/even-queues.md) † | Why did a backlog stand at some relays with 6 servers down, and how did impatience feed itself? |
| [split-views](decisions/split-views.md) | How are reads served while each relay misses other servers, and still refused when seven are down? |
| [the-last-hard-cases](decisions/the-last-hard-cases.md) | What do slow servers, thin links and readers without a relay cost, and which rules of patience are needed? |
| [trickles-and-overload](decisions/trickles-and-overload.md) | How does a reader tell a relay that trickles from its own slow line, and when does it stop hedging? |
| [places-for-each-kind](decisions/places-for-each-kind.md) | Why did searches get plain reads refused, how do servers close the relays' doors, and what must a server send at the peak? |
| [overload](decisions/overload.md) † | What happens when a library is offered more than it can do? |

### The code and its tests

| Entry | The question that it answers |
| --- | --- |
| [crates](decisions/crates.md) | How was the top crate split, and how little could be deleted? |
| [simulation](decisions/simulation.md) | What did a thousand simulated runs with random faults find? |
| [a-cheaper-simulation](decisions/a-cheaper-simulation.md) | Where does a simulated run spend its time? |
| [the-tenant-in-the-simulation](decisions/the-tenant-in-the-simulation.md) | How do the tenant's real commands run in the simulation? |
| [trial-and-checkers](decisions/trial-and-checkers.md) † | How are real processes put under load and faults, and how is the record of a run judged? |
| [fewer-limits](decisions/fewer-limits.md) | How did 173 time constants become 107, and which values moved? |
| [idle-cores-in-the-gate](decisions/idle-cores-in-the-gate.md) | Where do the gate's cores stand idle, and what keeps it from 25 minutes? |
| [making-ten-million](decisions/making-ten-million.md) | How does each host make its share of a test library of ten million in minutes, and what in it is real? |
| [two-tiers-of-tests](decisions/two-tiers-of-tests.md) | Which tests gate a change, and how are they packed into 25 minutes? |
| [cores-for-tests](decisions/cores-for-tests.md) | Why does each test library have cores of its own, and what keeps a run from 20 minutes? |

## Measurements

These are the entries of [`measurements/`](measurements). Their raw data is in [`bench/results`](../bench/results).

### Whole libraries

| Entry | What was run |
| --- | --- |
| [a-thousand-machines](measurements/a-thousand-machines.md) | What does the first tenant's library wait and carry on 500 machines, and through a partition and a power cut? |
| [ten-million](measurements/ten-million.md) | What does the whole of ten million documents carry, and what is full first? |
| [where-the-time-goes](measurements/where-the-time-goes.md) | The peak beside its limit: which phases and which machines hold a read up? |
| [peak-on-three-libraries](measurements/peak-on-three-libraries.md) | At `4d0bcc67`: is the wait with 6 down only a matter of capacity? |
| [the-peak-with-six-down](measurements/the-peak-with-six-down.md) | Which servers should a relay ask with 6 down? |
| [ten-million-and-a-thousand](measurements/ten-million-and-a-thousand.md) | Ten million documents without their index, and a run with 414 workers whose results were lost |
| [one-machine-overloaded](measurements/one-machine-overloaded.md) | What does one machine answer with 6 down, and at three times its capacity? |
| [three-versions](measurements/three-versions.md) | The peak at full size on a caseworker's line: the first version, the previous one and this one, in turn |
| [many-connections](measurements/many-connections.md) | What do 3,750 open devices cost a relay, and how soon are they all back after a restart? |
| [long-day](measurements/long-day.md) | An hour of moving outages, wiped disks and liars: does anything creep? |
| [last-check](measurements/last-check.md) | A verdict for every promise, and what the fixes since `28db192e` cost |
| [cost-of-the-fixes](measurements/cost-of-the-fixes.md) | A small library at a light load, before and after about 60 bugs were fixed |
| [what-sealing-costs](measurements/what-sealing-costs.md) | Did sealing and the new catalog slow a library of 400,000 documents? |
| [caseworkers-line](measurements/caseworkers-line.md) | The peak as a caseworker feels it, on a line of their own and reading once in 100 s; what each change to the path gained; 60,000 following devices |
| [peak-on-forty-servers](measurements/peak-on-forty-servers.md) | 400,000 documents at 600 retrievals a second on 320 and 480 cores, with 6 down, slow servers, bursts and overload |
| [baseline](measurements/baseline.md) † | The first version against later ones, on one machine |
| [one-cell-run](measurements/one-cell-run.md) † | 20,000 documents at 600 retrievals a second on 40 machines, with faults and power loss |
| [full-size-run](measurements/full-size-run.md) † | 400,000 documents (100 GB) on 480 to 960 cores, with slices and with replicas |
| [wide-run](measurements/wide-run.md) † | 20,000 documents on up to 16 replicas, on 254 machines |
| [idle-work](measurements/idle-work.md) | What an idle node does among 40, 320 and 2,000 servers |
| [six-hundred-machines](measurements/six-hundred-machines.md) | 18 replicas on 628 machines, through three faults; and 4 million documents on paper |

### Tests and reviews

Every review and audit here was made within the project, by someone who had not written the code. None is a third party's.

| Entry | The question that it answers |
| --- | --- |
| [hostile-seeds](measurements/hostile-seeds.md) | What did they find once servers and relays could lie as well as fail? |
| [a-long-search](measurements/a-long-search.md) | What did a hundred thousand further seeds find? |
| [privacy-evidence](measurements/privacy-evidence.md) † | How is privacy tested, in the algebra and on the wire, and which leaks did that find? |
| [checking-the-checkers](measurements/checking-the-checkers.md) | Would the tests notice a bug, and what had they been excusing? |
| [the-long-tier](measurements/the-long-tier.md) | What of the long tier has run, and why did four tests fail under load? |
| [test-times](measurements/test-times.md) | Where do the tests' minutes go, and why did some fail now and then? |
| [audit](measurements/audit.md) † | What did seven rounds of checking the promises from outside find? |
| [verdicts-until-4d0bcc67](measurements/verdicts-until-4d0bcc67.md) | What was the last verdict on each of the 91 promises, and on what evidence? |
| [first-cases-again](measurements/first-cases-again.md) | Do the cases that first showed each bug still show it? |
| [hostile-review](measurements/hostile-review.md) | What did an attack on the code find, and which attacks failed? |
| [attacking-the-open-reader](measurements/attacking-the-open-reader.md) | What can a relay, a reader or a thief do with following, settling and a revocation? |
| [attacking-the-open-page](measurements/attacking-the-open-page.md) | How could a relay get around the page's quiet, and which fork did following let back in? |
| [attacking-the-search](measurements/attacking-the-search.md) | Do the search of the text, citations, Back or expiring keys leak anything? |
| [checking-the-one-reader](measurements/checking-the-one-reader.md) | What did the move to WebAssembly and the new retries break, and which tests became weaker? |
| [breaking-the-history](measurements/breaking-the-history.md) | What broke cold starts and declared losses on real processes, and what held? |
| [attacking-large-libraries-on-paper](measurements/attacking-large-libraries-on-paper.md) | What was wrong with the designs of look-ups, sealing and keys, before they were built? |
| [breaking-collections-and-look-ups](measurements/breaking-collections-and-look-ups.md) | What broke them afterwards, and what held? |
| [checking-sealing-and-look-ups](measurements/checking-sealing-and-look-ups.md) | Which tests became weaker with them, and what did the recorder find? |
| [reading-the-stores-for-loss](measurements/reading-the-stores-for-loss.md) | Where could the librarian and the admin's commands lose or misplace a document? |
| [reading-the-readers](measurements/reading-the-readers.md) | What did a fresh reading of the page, Python and the file formats find? |
| [reviewing-packs-regions-and-words](measurements/reviewing-packs-regions-and-words.md) | What did reviews find in the packed shard, regions, batched look-ups and whole words, and what is left? |
| [reviewing-frames-the-door-and-moves](measurements/reviewing-frames-the-door-and-moves.md) | How do the hard cases fare on real processes, and what did reviews and faults find? |
| [faults-and-changed-tests](measurements/faults-and-changed-tests.md) | Are the promises kept after the work on ten million, and are the tests that changed as strict? |
| [every-kind-of-fault](measurements/every-kind-of-fault.md) | Are the promises kept under every kind of episode, and does what `ff512f66` stored open whole? |
| [checking-growth](measurements/checking-growth.md) | Does a library keep its promises while it grows 25 times under faults? |
| [an-offices-day](measurements/an-offices-day.md) | Can an office work from the guides alone? |
| [breaking-rows-and-workers](measurements/breaking-rows-and-workers.md) | What broke rows, workers and signed writes on real processes, and what held? |
| [checking-workers-and-rows](measurements/checking-workers-and-rows.md) | Which tests became weaker with those changes, and what did the recorder find? |
| [loosened-promises](measurements/loosened-promises.md) | Where did the documents promise less, or two things, and which tests were left to chance? |
| [loosened-simulation](measurements/loosened-simulation.md) | What did the simulation find once its limits were back? |
| [loosened-recorder](measurements/loosened-recorder.md) | And the recorder, on fresh seeds? |
| [loosened-privacy](measurements/loosened-privacy.md) | And the audit's scenarios, and the tests of privacy? |
| [loosened-storage](measurements/loosened-storage.md) | Which checks and caveats of the storage and the keys stood in for a fix? |
| [loosened-clients](measurements/loosened-clients.md) | And which of the clients, files and search? |
| [a-first-reading](measurements/a-first-reading.md) | Where did an engineer who was new to the code get lost? |
| [a-newcomers-day](measurements/a-newcomers-day.md) | Which wrong answers did fresh citations, phrases, lists and headings still get? |
| [a-second-reading](measurements/a-second-reading.md) | And where did the next one, after the crates were split? |

## Words that the entries use

| Word | Meaning |
| --- | --- |
| promise 1 to 4 | [The README's four](../README.md#what-it-promises): privacy, exact bytes, retrievals with 6 servers down, and durable, visible uploads |
| the brief | The first tenant's statement of what it needs. [The list of promises](../testing/audit/promises/list.md#the-brief) has its demands |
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
| `4d0bcc67`, `28db192e`, `ff512f66` | The commits of releases 0.1, 0.2 and 0.3 |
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
