# Writers sign their writes, and two librarians of three sign a commit

## The problem

A librarian's key could write anything. So its thief could earn a receipt for other bytes, or commit a write that it had called refused ([bug 10](../bugs/bug-10-a-receipt-on-the-librarians-word.md), with four tests that were expected to fail).
That entry shows that no check by the writer helps while one key may commit.

## The design

[The protocol](../../docs/protocol.md#two-signatures) has the steps. A commit is a function of its parent, its writes and a short list of choices. A second librarian gets only the choices, runs the same code at the same time, and signs its own result.
So nothing compares two manifests, and a change of layout needs no change to the check. What needs thought is each choice:

| A thief's choice | What it could do | What stops it |
| --- | --- | --- |
| Which writes | Apply one again, over its successor | The second librarian looks for its receipt, and takes no `after` beyond the parent |
| Which are turned down | Call one refused, and commit it later | The commit lists it as barred, and the writer wants that proved |
| The library's age | Have all earlier versions expire | It may rise only as fast as the second one's clock, with 12 s to spare that do not add up |
| The checkpoint | Give new devices and servers a forged catalog | 5 servers confirm that they built it |
| The attempt | Have servers drop another's staged commit, or repeat a root | It bears the proposer's key and the parent's number |
| What it remembers of a lost stripe | Invent its documents | It names roots alone, and the second uses its own memory |
| Publishing without the pieces, or acknowledging before settling | A receipt for what cannot be read | 28 servers pledge. That leaves 24 honest holders, and 5 honest ones in any pin |

## What was considered

| Option | Outcome |
| --- | --- |
| Two signatures on the head | A head is signed after the swap, also by a librarian that takes over, which must then know that the commit was checked. In the manifest they travel everywhere for nothing but 192 bytes |
| Judging old signatures by old rosters | Nodes keep none. A manifest passes instead if 11 servers hold it, which also covers the genesis and endorsements |
| Sending the document unsigned, and signing when the librarian is ready | The librarian would hold unsigned uploads. A clearance before the upload needs no state, at the price of a longer window in which an outage means doubt |
| Signed refusals | The thief refuses with one colleague and commits with the other |
| Expiry by a snapshot's number | An idle library never gets there, and the thief tells the writer the number |
| Expiry by the time of day | It would make writes depend on the clocks of pages and librarians, which the simulation sets wrong by years. A stamp is read only by the clock that made it |
| Two signatures with two librarians | Writes would stop when either does, and people run two so that they do not |

## What failed

- The first build still reported a signed write as refused, on one early return when the next librarian was slow with its status. Bug 10's own test found it, once it also kept the writer from the honest librarians.
- A write now rests on three readings of the register, and a story in which one reading in four breaks had it refused. A reading that fails at once is now repeated.
- A review made within the project attacked the design on paper. Revoking one of three turned the check off, though the tenant may have revoked the wrong one. 5 holders were too few, since 6 servers may have missed the roster that began the checking.
  The attempt was unchecked. A restart made a librarian forget that it had signed a commit which a thief was keeping back. All four are mended as above.
- It also asked for a digest of the packed write in reply to `Witness`, so that two releases which compress differently find out early. Not built: of three librarians in an upgrade two share a release, and writers are sent on to them.
  Twins of one manifest with other signatures remain possible. They go with every other rival once the number is won.

## What it costs

`bench/two-signatures` ran libraries with two librarians, of which one signs, and with three, alternately and three times each. The whole library had 4 cores of a busy machine, on loopback with its disks in memory, in the tests' optimised build.
Every time includes the second that a command waits to settle.

| | One signature | Two signatures | All librarians' processor time |
| --- | --- | --- | --- |
| One upload of 200 KB | 1,073 to 1,078 ms | 1,086 to 1,091 ms | 60 to 70 ms, and then 104 to 108 |
| An import of 2,000 files of 8 KB | 3.9 to 4.5 s | 4.8 to 5.5 s | 4.5 to 5.0 s, and then 10.0 to 11.8 |
| An import of 200 files of 200 KB | 2.1 to 2.3 s | 2.3 to 2.4 s | 0.40 to 0.46 s, and then 0.94 to 1.11 |

All three librarians check and compress each write, and two code it. Here they shared their cores, which on machines of their own they would not.
Loopback hides the round trips, which were counted and not timed: one more from the writer, two more between librarians, and three more to the servers (the clearance, the second librarian's fetch of the parent, and the pledges).
With any number of librarians a proof now also takes a round of votes, and a write has its credential and a signature. That is in both columns, and was not measured by itself.

## What is left

- A thief can still stop the library: with a head for a snapshot that does not exist, through the register, by flooding its colleagues, or with a countersigned commit whose pieces it keeps back. The last earns no receipt, and giving the stripe up brings its other documents back.
- The log's times and the reason for turning a write down are one librarian's word.
- With full disks on more than 6 servers, a write ends as unknown and not as refused, since only staging finds that out.
- A lost stripe is saved from a librarian's memory only if two still have it.
- A stamp's clock stands still while its machine is suspended, which lengthens the 3 minutes by as much.
