# Hostile nodes in the simulation

## The problem

The [simulation](../decisions/simulation.md) drew only nodes that fail. We had believed that a hostile node is at worst a failed one
that also answers wrongly, and had one planted liar for that. [One party](../decisions/one-hostile-party.md) turned out to have far more
moves than that, and stories written by hand cover only the moves that their author thought of, one at a time.

```
cargo test -p lanternfold-simulation seeds_with_hostile_nodes                       # 300 seeds
SEEDS=41 cargo test -p lanternfold-simulation seeds_with_hostile_nodes -- --nocapture
```

## What is drawn

A hostile node runs the production service, and a wrapper that misbehaves stands between that and the access control (`hostile/` in
`testing/simulation/src`). So the product has no code for misbehaving, and a hostile node has only its own keys. Each seed
makes some shares hostile, at most as many as may collude (4 of 40, fewer in the small codes), and two seeds of three make a relay hostile too. Two seeds
in three have the ordinary faults as well. These seeds are a separate series, so the ordinary thousand draw what they drew before.

| | Tricks, of which each node draws a few |
| --- | --- |
| A server | Wrong sums, always, one time in four or only in further sums, aimed so as to frame honest servers. Dripping or never replying. Any refusal. Damaged history and pieces. Acknowledging what it did not store. Old and forged heads, false rosters and false status. |
| A relay | Wrong folds. Dripping or never replying, also after a quick pin. Any refusal. Damaged history. Replayed, short and altered pins. Accusing honest servers. |

## What must hold

Every check of the ordinary seeds applies, with a hostile node counted as one that is out. So there are never wrong bytes
or a rollback, and reads and writes complete while the hostile and the failed together are no more than may be silent.
Besides, no honest relay ever leaves out a server that has not lied, and with 36 up each leaves out each liar within 30 s.

Three things are excused, and the counts show that they are not rare (700 seeds at `6031444`):

- **A retrieval that met a lie may fail its verification** (980 times). Behind a relay any wrong answer or fold given
  meanwhile is an excuse. A direct reader must correct one wrong answer for every two that it heard beyond a quorum.
- **A relay that feigns overload while no other is in order is believed** (220 times). A reader cannot tell that from real
  overload, in which going to the servers directly would do harm, so it goes around only after 5 refusals and 10 s. With one
  relay, that relay's refusal is therefore final for so long, and for a program that reads once and exits, always. This excuse has since
  been removed: [servers sign their load](../decisions/no-final-word.md#what-is-left).
- **A liar that told a relay fewer than 15 lies in the 30 s need not be caught by it** (180 pairs, against 356 caught). The
  stories in `liars.rs` have liars that are always asked.

The first two were shaped after the first runs. The rule for direct readers began by counting the servers that were out,
which asked for corrections from spare answers that a reset connection had never delivered.

## What it found

The first 100 seeds had 17 failures. None of any run was wrong bytes, a rollback or a framed server. Each of these is now
a story in `spoilers.rs` or `refusals.rs`.

| Bug | What we had believed | Fix |
| --- | --- | --- |
| A server that never finished staging held writes for 20 s, and long after the outage had ended. | That a server which shows signs of life will finish. | Once half have replied the rest have 3.5 s, and the writer is told that another librarian would do no better (`cbe0a70`). |
| A relay that pinned and never sent the catalog held a newcomer for 30 s a call. | That a download may take as long as it takes. | It is given up when no bytes come (`9067c66`), and only bytes put off the deadline (`cbe0a70`). |
| A relay's false news of an outage was confirmed by a relay that was cut off, or whose status was a second old. | That a second relay is a second witness. | It must hear most servers, and its status must be younger than the retrieval (`cbe0a70`, `6031444`). |
| A server that lied only in further sums spoiled a direct read that had all 40 answers. | That more sums can only help. | The reader corrects from the widths that have most to spare, chosen by counts alone (`6031444`). |
| One server that never answered made a direct reader drop the spare answers that had come, so one liar spoiled the read. | That running out of time loses only what is late. | The wait ends with what has come. |

The last showed in one seed of 700, so a longer search is likely to find more. One failure went out of
sight, since other changes gave its seed another run: with too many servers out and the register landing late, a write was
refused after 5.09 s. It was [reproduced and mended later](checking-the-checkers.md#writes-that-were-refused-late).

## Would it notice a bug?

Three bugs were put in by hand, once, and run against seeds 0 to 39.

| Bug | Seeds that failed | First by |
| --- | --- | --- |
| A relay never leaves a liar out | 9 | a liar at large after 30 s |
| A relay takes another relay's word for who lies | 2 | an honest server left out |
| A fetched piece is not checked against its hash | 3 | an honest server that answered wrongly, or a failed operation |

## What it does not cover

Hostile nodes send no requests of their own: floods are in `spoilers.rs` and the tests of access control. A message is whole or
absent, so bytes that drip within one are not simulated. The access control answers requests for the roster before the
wrapper sees them. Liars do not time a reader; that is the wiretap's job.

## Later seeds

Every change to a message gives each seed another run. While the index, the archive and the expiring keys were being added, that showed
about one failure in 700 runs. So the seeds that CI runs pass partly by luck, and [a longer search](a-long-search.md) followed.

| What failed | Cause | Now |
| --- | --- | --- |
| A long retrieval was told of an outage while connections were being reset | The relay, and then the reader's own check, each counted a link that was down at that instant | The relay counts only servers that are lost or loading. The reader calls again. |
| A direct reader could not pin, with two servers replaced and two down | It learned of new rosters only from pins | When a pin is late, it asks the servers for the roster |
| A write waited 5.2 s in an outage | It queued behind a round of settling that failed, and then made its own | Those who waited share the failure |
| A liar in a replica that a relay seldom asked was never left out (seed 51, with open readers) | 16 of its 17 lies were in examinations of other servers, whose wrong answers were corrected and forgotten | They now convict it |
| Writes were refused while a lost replica was being retired | The checker judged by a roster that no librarian had been told | It also judges by the old one until they are told |
| A server that had been cut off stopped with a forked head (`fe41ea2`, seed 387) | The register was set back by one while a losing librarian's swap was on its way, as we read the log. That librarian signed a second head, and only this server took it. | [Mended since](a-long-search.md#the-three-worst-bugs). No reader got a wrong answer. |

The first three have a story each in `regressions.rs`, which fails without its fix. One more failure, a long retrieval that timed out with six servers out
while connections were being reset, was lost from sight before its cause was found.
