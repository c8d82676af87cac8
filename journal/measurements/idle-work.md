# What does an idle node do in a large library?

**Target:** an idle node does at most twice as much among 320 servers as among 40, and barely more among 2,000. **Met,** for calls and
for processor time, except while pages ask for the library's status (see the end).

We believed that nothing but commits grew with the library, since [relays already kept to two cells](wide-run.md). Counting the calls in the
simulation showed otherwise. Each library here has two relays for each cell, and the figures are those of the busiest node in a minute.

| Calls a second, made and received (nodes called) | 40 servers | 320 | 2,000 |
| --- | --- | --- | --- |
| Server, at `8ac5056` | 17 (40) | 22 (54) | 26 (82) |
| Server, at `9b5a424` | 17 (40) | **16** (41) | **16** (41) |
| Relay, before | 103 (41) | 236 (143) | 419 (239) |
| Relay, after | 103 (41) | **129** (92) | **144** (94) |
| Librarian, before | 41 (40) | 321 (320) | 2,001 (2,000) |
| Librarian, after | 41 (40) | **41** (320) | **41** (2,000) |

| Milliseconds of processor a second, as real processes on one eight-core machine | 40 servers | 320 | 2,000 |
| --- | --- | --- | --- |
| Server, relay and librarian, before | 4.1, 12, 4.8 | 4.3, 18, 21 | Not measured |
| The same, after | 4.1, 13, 5.6 | 3.3, 11, 4.9 | 3.1, 10, 5.3 |

Those are means over 30 s, of one run each. The old program with 2,000 servers was tried twice: once our script failed, and once the machine stopped
answering. The data are in `bench/results/idle-*`, from `bench/idle` and `growth.rs`, which also holds the tests.

## What grew, and what we did

- **Every relay asked every other** each second whom it had caught lying. Now it asks those that share a cell with it.
- **A relay watched both of its cells** twice a second. With the first change alone it still did 2.3 times as much at 320 servers. Now the cells
  take turns, and a share's other replica is asked only if the first has not said within 100 ms that it is ready.
- **Asking for the roster, and gossip, wandered over all cells,** and each new peer is a handshake and a connection. Now a server has one fixed sibling elsewhere,
  in a different cell for each share, and a relay mostly keeps to its own cell.
- **A librarian called every server each second,** so that a standby can tell a writer at once whether it could take over. Now it looks at one cell a second,
  at any cell that is short of servers, and at all of them when it is asked for its status, which a writer does first. We could have had that reply wait for the look, but that
  adds a round trip to writes, and by our arithmetic it breaks the 5 s limit on refusals when two librarians are silent. For the same limit, a server that was not being watched
  counts as lost after 1.4 s in place of 2. A scrape of the librarian's metrics causes a look too, and its `spare_failures` now takes 3 s for each cell to go round.
- **A server that started before its cell called every cell,** and kept those connections for five minutes: 440 sockets each among 320 servers. The simulation's counts missed
  this, because there all servers start at once; the real processes showed it. Now it asks its own cell and one other, and so does a server that fetches history.
  A server also tries only 4 doubtful siblings at a time. That limit has no test: the one that we wrote could pass without the fix, and we removed it.

The new schedule also uncovered an old fault, in seed 97 with long documents. Slots that came quickly after a late pin put off a long retrieval's deadline, to 5.9 s.
Now only slots that are themselves slow do.

## What still grows

- **Commits.** The librarian calls every server two or three times for each. [The wide run](six-hundred-machines.md) measures that.
- **Surveys.** A page asks its relay for every node's status. No node is asked more than ten times a second, but every relay then holds a connection to every node, and the reply grows
  with the library. Pages should be given only their relay's cells. We did not get to that, and no run here had pages.
- **The roster** is held whole by every node and device. An idle server took 22 MB among 40 and 45 MB among 2,000.
- `status` calls a server `lying` only if most relays say so, which cannot happen once most relays use other cells. It still names the accusers. That was [mended later](../bugs/bug-360-older-entries.md).

News for following readers does not grow: a relay asks one of its own servers, however many there are.
