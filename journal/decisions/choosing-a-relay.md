# One bad relay must not decide the wait

> **Superseded in part.** Asking a second relay for a late pin still stands. How a reader chooses and leaves its relays has
> [since changed](no-final-word.md).

## The problem

A reader kept to its relay until that died or fell silent for 800 ms. In the first sitting of the [wide run](../measurements/wide-run.md) one relay of 56
lost half its time to its host, and while the servers were healthy caused every refusal and the whole slowest 1%. With fewer than 100 relays, one bad
machine is always more than 1% of the readers.

## Options

| Option | Verdict |
| --- | --- |
| Readers learn which relay is quick, and move | A caseworker retrieves once in 100 s, and would learn too late. Not built |
| A relay measures its own lag, and sends readers on | It cannot see a slow link, and a paused relay says nothing. Not built |
| Send the queries to two relays | Doubles the scans, which are nearly the whole cost. Not built |
| **Ask a second relay for the pin when the first is late** | Chosen, `28ee06f` |

A pin comes before every retrieval, costs no scan, and waits in the same queues as the answers do. So it is a probe of
the relay that we get for nothing. It is late after twice the time of the reader's quick pins and 25 ms more. Whichever
relay replies first carries that retrieval. The reader keeps its first choice for the next one: readers who moved at
every hiccup would end up spread unevenly. If a relay says that it is full, one other gets a try.

Each reader has its own second choice. Before, all the readers of a dead relay moved to its neighbour.

None of this depends on the name. A second relay may learn that the reader asked, and may get a fresh set of queries.

## Measured

The readers' p99 in ms, before (`6ceeed7`) and after (`28ee06f`), in turn and on the same arrivals. 20,000 full-size
documents, 200 retrievals and 10 writes a second, 40 one-core servers and 5 four-core relays, all Zen 5 virtual machines.
Each figure covers the 10 s in which one relay was in trouble, about 2,000 retrievals.

| One relay of 5 | Before | After |
| --- | --- | --- |
| is sound | 183, 170, 193 | 204, 167, 182 |
| loses 40 ms in every 50 to other work | **a refusal** (70 refused), **a refusal** (80), 3,504 | 282, 313, 320 |
| is paused | 564, 613, 691 | 157, **647**, 153 |
| is paused, at 230/s (an earlier set, with different arrivals) | 791, 821, 815 | 206, 211, 196 |

With sound relays a reader received as many bytes as before to within 0.02%, so hardly any pin was asked twice.

**The 647 was a second queue.** All the slow retrievals of that run ended at one moment, 800 ms after the pause. One had
been fetching manifests from the paused relay, and the others, which had their pins from other relays, waited for it,
since retrievals that share a catalog share its updates. Now they wait no longer than for a pin (`a93a593`). A test shows
that; the table was not made again.

A retrieval whose queries are already with a relay when it stops still waits 800 ms.

## Found by review

- Once updates of the catalog could overlap, a late one could land between another's two looks at the copy. That one then
  asked for an empty stretch of history, and its retrieval was refused. It now looks once.
- `ace6692` pinned afresh whenever a pin that did not verify spoke of an older roster. A relay that kept doing so, in
  error or on purpose, held its readers until every deadline. It now gets 1 s, and is then left like a silent one.

## Wrong guesses

- We had argued that a new connection costs more than a slow relay does. It costs two round trips, once.
- Our first way to crowd a relay, four busy loops at a high priority, did not slow it, and showed nothing: 168-197 ms
  before and 175-231 after. In that set sound relays seemed worse after the change too, 239-301 against 193-211. The two
  versions had been given different arrivals, the new one up to 7% more, close to these servers' limit. On the same
  arrivals the difference went away.
