# A hostile review

This is a review made within the project, apart from the code. The reviewer had written none of it, and read the threat
model and the source but not this journal. It attacked commit `32d6a5d` as up to 4 servers, a relay, an operator's card, a
reader and a writer. The HTTPS front and the reader in TypeScript were not reviewed.

It found no way to get wrong bytes accepted, to lose an acknowledged write, or to have an honest server left out. It found
one real leak of the target, three weaknesses in the pause that hides decoding, and seven ways for one party to get in the
others' way. Figures are from the simulation of the [40, 24] code or a smaller one, in simulated time, unless they say otherwise.
The tests are in [attacks.rs](../../testing/simulation/src/attacks.rs), and each of those failed before its fix.

## The leak: sums of the wrong width

The sum of width *w* is the XOR of a server's first *w* lanes. Its mask came from the query, the slice and a nonce, and not
from *w*. So a relay could ask for narrow sums alone, and fold them where the reader expected wide ones. The masks came
off, the interference cancelled, and the reader decoded the first *w* lanes followed by zeros. That verifies exactly when
the rest of the seat *is* zeros: for a missing name, or a document that is short for its stripe.

| Widest true sum | 1 | 2 | 3 | 4 | 5 | 6 (honest) |
| --- | --- | --- | --- | --- | --- | --- |
| Of 24 documents and a missing name, those that verified | 3 | 7 | 13 | 19 | 21 | 25 |
| After the fix | 0 | 0 | 0 | 0 | 0 | 25 |

The reader sends nothing when verification fails, but a person tries again, and the threat model promised that "even
someone who is told which retrievals failed learns nothing". A relay needed no server's help.

**What we had believed** was that a relay can only *add* errors that it knows, which spoil every target or none. That was true
while a query had one answer. With several sums for each query, a relay can also *substitute* one that it cannot read for
another, and the difference between them is a lane of the document. The exact tests tried every honest mix of sums with
added damage, and never a dishonest label.

The width is now part of what the mask is derived from, so a sum in the wrong place is noise. Having the reader check a
width inside the nonce would have kept the format, but a reader that forgot the check would still have worked. The rule to
keep is that **everything which changes what a server computes must go into its mask**: the query, the snapshot, the share,
the slice and the width now all do.

## The pause

| Finding | Shown by | Fix |
| --- | --- | --- |
| For several names, the pause began at the last *successful* arrival. Peers that answer one name and hold another until it fails have the pause doubled to seconds, and choose how much of it is left for opening. One bit about the time of opening then shows as a gap of seconds. | `get_all` returned 762 ms after the deadline | It begins after the last failure too |
| A fold may have 37 to 192 sums, as the relay likes, and the pause was the same for all. On a slow device the relay could bring the work close to the pause's end. | The pause was the same for 192 sums. That a real device overruns it is by reading | The pause grows in proportion beyond 40 sums. With 6 servers down it is then 8.5 ms instead of 5 |
| The command waited at most 2 s for its pause. With 67 names, or 3 with `--long --direct`, it exited 2 s after its work, which so showed. | By reading; a unit test of `FixedDelay::rest` | The limit is at least twice the pause. A list of 1,000 names now does take its 30 s |

## One party against the others

| Finding | Shown by | Fix |
| --- | --- | --- |
| A server's status had no bound, and relays pass it on. Past 4 MiB a reader hangs up on each relay in turn and asks the servers itself, so one server could have every reading room show itself. | A survey of 4,002,098 bytes. The hang-up is by reading | `trouble` and `liars` are bounded when they are decoded |
| A reader spoils 8 of its queries while one server hangs, so that each retrieval holds a place at the relay for 5 s. It does so at the usual rate of 10 a second, at each of 8 relays. | 41 of 60 honest reads took over 0.5 s. With one relay, which has more places, none did | With more than 4 queries unreadable, stragglers are not waited for. With 5 servers out the attack remains, and the threat model says so |
| Servers and relays could ask a relay for history. It asks every server for what it lacks, under its own name, which has no rate. | 80 requests became 800 in a cell of 10 | Relays give history to people alone |
| Whoever answers such a request could supply a manifest of 2 million empty items, which takes about 100 MB to hold. | By reading; a unit test | A manifest's lists have at most 4,096 items |
| A relay passed on queries of any length. A writer of long documents may send 5.5 MB, and a server hangs up on 1.3 MB, which ends every reader's queries on that connection. | On 9 real servers on one 32-core machine, one run: no honest read of 2,000 failed, but they received 274 KB each for 264 KB, as when some go around the relay | A relay refuses a query that is longer than any library needs |
| A server dropped its oldest kept sums, whoever had asked. A relay that never releases its own pushed out the others', which they need to do without a straggler. | By reading; a unit test | Whoever has the most kept loses its oldest |
| A library's only relay answers a newcomer's small requests slowly, and one never. Any reply counted as progress, so the stall was noticed after up to 4 s, too late to turn to the servers. | Hostile seed 38 failed once the fixes above had moved its timing; it is now a story too | Only bytes count as progress |

A card's address could also be padded with megabytes of spaces, since its length was checked after trimming. It is now refused.

## The earlier findings, tried again

| Case | Now |
| --- | --- |
| Liars time the reading room's hang-up | The wiretap's test passes. Its relatives are under "The pause" |
| A debug build obeys a planted bug | The variable's name is not in the debug program |
| A server deletes what it cannot parse | With the format byte of all 120 pieces raised on real processes, the library would not start, named both formats, and left all 120 |
| A liar that spares probes; liars that frame honest servers | The simulation's tests pass. By reading, a verdict needs 28 answers that agree, and a probe checks more sums than a fold uses |
| A sealing key of low order | Refused at signing, and otherwise one silent share |
| A server that drips history; a relay's final refusal; a removed relay | The simulation's tests pass |
| Servers see readers' status calls | Closed, but for the swollen status above |
| No rate among servers; a share that keeps its key | Closed, but for the way round through a relay above |

## Attacks that failed

All are by reading.

- **The shared ephemeral key.** Each cipher key is bound to the share's key and number, a copied sealing key gives another
  keystream, and no sealer serves two attempts.
- **Moving a sum** to another share, slice, snapshot, attempt or part of a long document: its mask does not come off.
- **Damage that verifies for one target.** The seat fixes the path, every decoded byte is hashed, and the tree has one height.
- **Short name hashes.** The seat holds the whole hash, so a collision gives "not found" and never another document. The librarian
  refuses a clash, and keeping a chosen name out takes 2⁶³ hashes.
- **Mixing versions of a long document.** All parts come from one snapshot, and each is bound to its own name.
- **Bombs.** Expanding stops at the declared length, which the class bounds. Blobs stop at 1 MiB.
- **Details or names that break a checkpoint.** Pointers cannot occur in details, and only lines that the writer's own
  check could have made are accepted.
- **Seat-dependent failure without a relay.** Correction stops at half the spare answers of each width.
- **False claims of load.** A server that claims a long wait is asked last, and one that claims none is found out by its real waits.
- **False hints between relays** convict nobody, and buy a bounded number of probes.
- **Forged or old heads** in a query, a pin or a status move no server and no reader.

What was found and not fixed is under "What is not defended" in the [threat model](../../docs/threat-model.md): a relay has no
rate, a dawdling server slows direct reads and the status, and the reader's attack above with five servers out.
