# Where the documents promised less, or two things

A review of the documents, made within the project, listed 16 places where they promise less than the brief, and 27 where two of them disagree. These are the answers.
They come from reading the code and the guides side by side, and a test is named only where one was there to name.

## Less than the brief

*Limit* means that no change to the program removes it. *Open* means a bug in [the known issues](../../docs/known-issues.md).

| | What the documents admit | Answer |
| --- | --- | --- |
| A1 | A long retrieval shows its class | Limit. Hiding it makes every read cost as much as the longest document, up to 1,024 slots. The person chooses the class, and never the name |
| A2 | In a large library, servers see whether a search or a name led to a read | Limit of the same kind: it shows which command was used, and nothing of its words or its result |
| A3 | Timing is tested and not proved | Limit. A test bounds a difference, and cannot show that there is none |
| A4 | A cloned machine uses its pads twice | Open, as [bug 1470](../bugs/bug-1470-a-cloned-machine-used-its-pads-twice.md), for a copy that reads before any sign of the cloning |
| A5 | 28 of the 34 must have caught up | Limit. With 24 needed and 4 colluding, fewer than 28 whole shares cannot give a private answer. The cost below 32 is a known issue |
| A6 | Refusals in a burst, after a pause, and far away | Open, as bugs [50](../bugs/bug-50-a-burst-was-shed-too-early.md) and [715](../bugs/bug-715-keys-changed-faster-than-a-long-line.md) |
| A7 | A librarian is needed after a blackout, a change of keys or a sign-in | Limit. [Servers that all start at once](../decisions/cold-starts.md) cannot know that they are current, and keys must come from somebody who has them |
| A8 | The page and Node need a relay or a librarian | Limit for the page, since servers have no web address. Node on a starved machine is open |
| A9 | One lost stripe stops every read, and a hostile relay spoils some | Limit. Every query covers every stripe, or it would show which is read |
| A10 | A refusal can take longer than 5 s | Open, as [bug 1446](../bugs/bug-1446-a-full-line-puts-off-a-refusal.md) |
| A11 | A stolen key earns receipts where there are fewer than three librarians | Limit. One signer cannot be outvoted. The guides set up three |
| A12 | Servers and register that are restored together serve old versions | [Limit](../bugs/bug-1301-every-node-goes-back-to-one-backup.md) |
| A13 | A fresh write outlives 10 lost disks, not 16 | Limit, and the brief's own: 34 hold it, and 24 are needed |
| A14 | No older snapshot only while the device keeps its state | Limit. A device without state is a new device |
| A15, A16 | The peak and the widest run were not measured with this version | Not checked. They take many machines, and the README says so |

## Two statements

| | The matter | What holds, and what changed |
| --- | --- | --- |
| B1 | A refusal within 5 s | The promise. The program does not keep it on a full line, which is bug 1446 |
| B2, B3 | How long a deleted or replaced long document is served | 8 s after a deletion. A read that is under way begins again, and otherwise ends while writes go on |
| B4, B5 | When `status` exits with 4 | A slip. The guide's list now has every case of the code, with the full archive, and with the 28 whole servers that still serve |
| B6, B7 | Where files are parsed, and under which limits | A slip. On the writer's device and the indexer's machine, in a process that can open nothing and is no full sandbox |
| B8 | Whether writers sign | They do, and one key of three changes nothing. The log's entries do not keep the signature |
| B9 | What the indexer can read | A slip. Neither earlier versions nor the log |
| B10 | Whether relays see tokens | They see only a ticket. Two guides were out of date |
| B11, B12 | Names in the catalog's parts, and a name's key | Sealed, and a keyed hash. Two guides were out of date |
| B13 | When a revoked person stops opening new writes | Once the command has succeeded, since servers then refuse the earlier keys. The recorder's `removal` checks it |
| B14 | How much of a text is indexed | A slip. All of a plain text, and 15 MB of other files' words |
| B15, B16 | Silent gaps of a search, and unchanged files | The promises. What is left of each is in the known issues |
| B17 | `settling_ms = 0` | A slip. It means 1,000, but for a test library and a pilot |
| B18 | A long roster on a slow line | It arrives. The guide was out of date |
| B19 | Whether `data/` needs a backup | Not while its peers have theirs. If all lose one checkpoint, that is [bug 1031](../bugs/bug-1031-a-checkpoint-on-no-disk.md), and the tenant's export is the backup |
| B20, B21 | A server's room, and a stripe's size | Slips. The operator's guide names the extra room, and a stripe has up to 2,048 documents |
| B22 | Whether an export needs a librarian | Only after a blackout, as in A7. `salvage` needs none |
| B23 | Whether a relay can tell what is read | Not from what it carries. The PDF that ends a tab is open |
| B24 | Look-ups in the argument for privacy | A slip. The argument now has them |
| B25, B26 | Reads 3 s after an outage, and nine dropped promises | The promises, which [their page](../../docs/promises.md) states again |
| B27 | Bytes or characters | Bytes. The API's description says so beside each limit |

## Tests that were left to chance

The other rows of that review are answered for [the simulation](loosened-simulation.md), [the storage](loosened-storage.md), [the clients](loosened-clients.md), [the audit and privacy](loosened-privacy.md) and [the recorder](loosened-recorder.md).

| Row | Answer |
| --- | --- |
| K139, tests with a clock wait for the builds | Sound. No limit or workload changed: they get the cores that they were written for. What a starved reader does is [bug 1800](../bugs/bug-1800-a-starved-node-reader-spirals.md), and has its own test |
| K139, a planted leak that a busy machine hid | Sound. The planted test then fails, so a blind instrument cannot pass. The wiretap runs last, on a quiet machine |
| K140, a withheld roster | The cause was in the reader, and [was mended](test-times.md#two-failures-on-crowded-cores-after-rows). So the assertion rightly stayed |
| K140, a killed trial | It waits until all the paused server's threads have stopped ([bug 56](../bugs/bug-56-tests-that-fail-by-chance.md)), and has not failed since |
| K140, three single failures | Not explained, since their output is gone. One was of the guides' tests, where [bug 1860](../bugs/bug-1860-a-test-took-another-tests-port.md) could strike. Those now print their nodes' logs |
| K142 | The scripts of the eight named faults are cases in `testing/bugs`. [The page of promises](../../docs/promises.md#what-the-checks-do-not-show) says which kinds of open fault still have no expected failure |

## The second reading

Somebody who made none of these changes read them. Most are as strict as the checks that they restore, or stricter. These are not:

| Check | What is still looser |
| --- | --- |
| K113 | A read that meets an outage of servers that still run has 21 s, and nothing bounds how often. It was 5 s until three seeds failed, which are [bug 1765](../bugs/bug-1765-a-partial-outage-is-refused-late.md) |
| K114 | A spare answer has 5.7 s, where it once had 5. No expected failure holds the 5 |
| K125 | A write that fails with one librarian of three is excused, as a limit of the design |
| K127 | The story starts the librarian first. The reason holds |
| K134 | The bounds are tighter than they were, and not the first ones, which the design rules out |
| K135 | `settle` is timed in the client and not through the page. Nothing shows that a listing from before a revocation gives no details |
| Bug 1764 | Its fix was undone, and a new test's limit then went from 3 s to 5 |
| The case `1158-spare-…` | It gives no verdict if the servers never become ready |
| The cases of `by_timing` | They show their bugs, but are no expected failures, since no outcome fails a run |

After seed 31 of `large` failed, K113's check came to count an answered look-up as progress. A second reader accepted that, since a read that makes progress may take longer. Nobody read the expected failures of bugs 1109 and 1586.
