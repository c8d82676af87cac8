# Evidence for privacy

> **Superseded in part.** The exact test and the wiretap still stand. The fix for leak 1 protected the command but not the reading
> room, and was replaced by [a reader in two halves](../decisions/two-halves.md). The fix for leak 3 gave way to
> [a lookup of constant cost](../decisions/catalog.md#what-a-retrieval-needs-no-names). [A later review](hostile-review.md) found one more leak.

A reviewer should be able to check promise 1 rather than believe it. A history cannot show it, since a leaking reader
returns the right bytes. So it has tests of its own. They found two real leaks, and reading found a third.
All runs were on a 32-thread Xeon (16 cores) that other work kept at a load of 60 to 190, with the optimised debug
build and a library of 193 documents.

## The algebra: exact, not sampled

Sampling cannot show that 4 shares of 24 bytes are uniform, and a proof on paper says nothing of our code. So the test
drives `Scheme::query` with chosen randomness and reads off the matrix from noise to queries. It checks that the code
agrees with that matrix while every noise byte takes every value, that no noise byte serves two positions, and that all
91,390 minors of 4 rows are invertible: for 120 slots, with one axis and with two. Equal matrices are checked once. The
whole suite, with the liars, took 7.6 s. That the code is affine is tested at 256 points a slot, not proved.

For liars the first idea was that `locate_liars` behaves alike for every seat. It does not. With 40 answers, 4 liars can
make it accuse three honest servers for one seat and give up for the other 23. With 37 they can make it find nothing
wrong for one seat. The retrieval fails either way, so the *outcome* is the same, and the test asserts both facts. That
led to the first leak.

## The wire

The *wiretap* (`testing/wiretap`) records all that 4 servers and a relay see of a reader, through *taps* on their connections. A *visit*
is one reader's whole exchange with the library. Each *pair* is two targets that must not be told apart, and each *condition* is
some trouble that the reader meets meanwhile.

| Choice | Instead of | Why |
| --- | --- | --- |
| Rounds of two visits in an order drawn by lot, and an exact sign test | A t-test or a classifier over all visits | Valid under any drift or burst of load, and gives p-values of 10⁻¹⁰ in closed form. Shuffling would need 10¹⁰ shuffles. It gives up leaks that change only a spread, or only rare visits |
| Each reader has its own taps and relay, before 40 shared servers | One set of taps | Through a shared relay, concurrent visits cannot be told apart at the servers, and one at a time is too slow |
| Readers in threads, decoding after the round | The real command for all visits | The taps share the machine, and could feel a reader's decoding as no server could. `--get-with` runs the real command, and one test uses it |
| The coalition is told which retrievals failed | The wire alone | Unchecked filler changes nothing on the wire. It leaks through the person who tries again |

Two of the planted leaks cannot be seen by comparing the pairs first planned. A retry that reuses randomness repeats
the same bytes for either target, so a rule of its own looks for agreement between attempts. (The planted form is
cruder, one noise for all attempts of all visits, and trips other alarms too.) A retry after a failed hash is the same
for all targets, because failure is. So there is a sixth pair, in which the taps are told the target and spoil one, as a
dishonest librarian could.

| Run | Visits | Took | Smallest p | Alarm at | Delay before a query that would show: one condition, pooled |
| --- | --- | --- | --- | --- | --- |
| Everything, slots of 4,000 bytes | 9,792 | 135 s | 7.2 × 10⁻⁴ | 4.9 × 10⁻¹⁰ | 23 ms, 4.8 ms |
| The same, at a load of 140 | 9,792 | 240 s with the other five tests | 1.3 × 10⁻³ | 1.5 × 10⁻¹⁰ | 22 ms, 11 ms |
| The same, at a load of 80 to 190 | 9,792 | 182 s with the other five tests | 2.2 × 10⁻⁴ | 1.5 × 10⁻¹⁰ | 11 ms, 8.0 ms |
| The same, later, at a load of 60 to 80 | 9,792 | not timed apart | no alarm | 1.5 × 10⁻¹⁰ | 12 ms, 2.4 ms |
| The real `get`, slots of 256 KiB, healthy, 300 rounds | 7,200 | 201 s | 1.3 × 10⁻² | 4.6 × 10⁻⁹ | 3.5 ms |

The delays are medians over the comparisons; the best was 0.5 ms, and the worst 252 ms. That is weak, and is the price
of a crowded machine and three minutes. The planted delay is 200 ms so that its test cannot be flaky. Each of the six
planted leaks was caught by both routes, in 64 rounds of 64 or, for reuse, in 128 visits of 128.

Directly, a timeout never leads to new queries: the reader has asked everyone, and either has 34 answers or refuses.
New queries come from "expired", and from leaving a silent relay. Those are the conditions `refusals` and `timeouts`.

## Leak 1: when `get` hung up

The design says that nothing sent may depend on how decoding went. Closing a connection is something sent, and `get`
closed after decoding. With 3 servers down, 4 liars can make their damage look consistent to one seat. That reader finds
no syndromes and gives up at once, while every other works through 87,000 columns of them.

| `get --direct`, slots of 256 KiB, first slot against last | Rounds in which the first closed sooner | p |
| --- | --- | --- |
| Decoding while connected | 186 of 200 | 1.6 × 10⁻³⁹ |
| The same at a load of 150 | 78 of 100 | 1.6 × 10⁻⁸ |
| Decoding after closing (`b94b01c`, `a84d6d5`) | No alarm in 200; nor on two cores | 3.5 × 10⁻³ and 6.7 × 10⁻², the least of 18 tests |

Making the decoder's time constant was the other way, and would have had to stay true of every later change. Instead a
retrieval is split: `fetch` does all that the network sees and returns a `Delivery`, which holds no connection. The
price is memory: `get` holds every name's replies until it has closed, 3.5 MB each without a relay. The fix had a hole
of its own, found by reading: the runtime was shut down without waiting, so closing could still race with decoding.

The small library could not have shown this leak, which is why one test uses whole slots and the real command. At 100
rounds it only just caught the old code on a loaded machine, so it runs 200.

## Leak 2: a relay could keep a reader on old keys

Found while writing down what a theft of keys would reveal, whose remedy is a roster with new ones. A reader that heard
of a newer roster asked its relay for it, and went on with the old one if none came. A relay that held 5 replaced keys
could so read every query for as long as it liked. The test failed on that code. Now a reader sends no query while more
than 4 servers attest to a roster that it lacks, and a relay that sees the same fetches it at once (`d863768`).

## Leak 3: when later names were looked up

"Look the name up before the pin" was true of each retrieval, but not of a `get` with several names: each later lookup lay
between two retrievals, where a relay can time it. A lookup is a binary search, and we expected microseconds, so the wiretap
could not have seen it, and at first we only wrote it down. But the rule has no threshold. The reading room had the same
pattern, and also decoded one name of a request while it still fetched the others. `export` reads every stripe, and has
no name to hide.

A lookup of constant cost would have to read the whole catalog each time. Instead `fetch` now takes no name, only what
`look_up` has made of one, and that is carried through the changes since as it always was from pin to query. A retry no
longer repeats a lookup that can still be carried. The price falls on a reader without a catalog, for which each later name
costs one more pin. The test makes each lookup take 2 s and times the real command on the wire.

A test of the reading room's path, with decoding made slow, then found that without a relay it decoded while its spare
queries were still out. A server that held its answer back could time the cancellation. The room now waits for the spares,
as the command does, which costs 300 ms or more when a server stalls. Through a relay there are none.

## Not done

The wiretap uses one cell, one coalition and the default two axes. It sees frames, not TCP segments. Nothing measures
timing below a tenth of a millisecond, or the scan's time against its coefficients.

## Figures that the threat model gave until `4d0bcc67`

- **A sleeping decoder.** While the decoder slept through its pause, a peer that hung up 400 µs after its last byte told a compressed megabyte from a missing document in 238 of 300 rounds as a relay, and in 206 as a server.
  With [a busy pause](../decisions/a-busy-pause.md) the same test found nothing: its most uneven measure was 164 of 300, and it would catch a guess that is right 73 times in 100. That was for a reader confined to one core of one busy virtual machine.
- **Pinging a browser.** A relay that held an HTTP/2 connection told a PDF from a text 60 times in 60.
- **Drawing, with PDF.js.** The first page of 30 real opinions took at most 0.3 s, and up to 1.3 s on a processor slowed four times. Without the quiet, a relay that timed the next request saw a difference of 8 ms.
- **Ranking, in TypeScript.** At 400,000 documents the worst words took up to 0.4 s under Node.
- **The wiretap's full run** made 12,096 visits: 6 pairs of targets, under 9 conditions directly and 12 through the relay, 48 rounds each. That was 2,760 tests.
