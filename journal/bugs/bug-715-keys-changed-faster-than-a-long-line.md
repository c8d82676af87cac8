# Bug 715: during restarts in turn, keys changed faster than a long line could learn them

**Partly fixed.** Found by a tester, in a review made within the project, apart from the code, on real processes. No answer was wrong.

**How it showed.** With 4 to 6 servers down, the TypeScript reader was refused with "the servers' keys have changed; try again" while the others restarted in turn,
about 6 a second, or while their clocks stepped forward. Each row is one run of 40 s, on a very busy machine. The counts are of refused reads.

| Round trip | Down | Relays | What changed the keys | Before | After |
| --- | --- | --- | --- | --- | --- |
| 300 ms | 6 | 1 | Steps of clocks | 3 of 50 | 0 of 60 |
| 300 ms | 4 | 1 | 4 to 6 restarts a second | 2 of 29 | 0 of 44 |
| 600 ms | 5 | 1 | 6 a second | 25 of 26 | **17 of 20** |
| 600 ms | 4 | 2 | 3.5 a second before, 6 after | 9 of 12 | **16 of 19** |
| 600 ms | 5 | 1 | A pause of 1 s after each restart | Not run | 0 of 46 |

**The causes.** A server without siblings has a new sealing key after each start. So a query is lost on every server that has restarted since the pin, a round trip earlier,
and those add to the ones that are down. And the reader left a relay for good at its second such refusal once 1.5 s had passed, even with no other relay to turn to and half of its time left.

**The fix.** The TypeScript reader goes on by that relay while no other attempt has pinned, and a try as long as the last would end before the deadline. A late attempt still brings in another relay, as before.
This rests on refusals and the clock alone.

**Tests.** "keys that change twice in a read…" in [`keys.test.ts`](../../web/reader/test/keys.test.ts) failed without the fix. The two after it show that a relay which always says so is left for another, and that the read ends if there is none. They do not show how soon.

**Still open.** If more than 8 servers are down or restart within every round trip, every try fails, however many there are. That takes keys that outlive a process, and they are in memory alone so that
a stolen disk opens no recorded query. [The guide](../../docs/upgrading.md#restart-in-turn) now asks for a pause, which is no fix.
`known_bug_715_a_reader_on_a_long_line_is_refused_nothing_while_servers_restart_in_quick_turn` shows it, and the same story passes at one restart a second.

The Rust reader is unchanged. It leaves the relay as early, but then asks the servers itself until its deadline, and was refused nothing while they were near. With the servers 600 ms away too,
5 down and 1.3 restarts a second, 5 of its 13 reads missed the deadline, and none of 31 with the pause. We have not traced those, or tried the same change there.

**Cost.** Such a read is refused later than the 2 to 3 s that it took, and has sent more sets of queries by then. No format changes.
We wrote "after up to 4.4 s", the usual deadline, and that was wrong. A tester, in a review made within the project, apart from the code, measured 5.6 to 6.0 s on real processes,
with a relay that kept reporting changed keys. That is over the 5 s that are promised, and another way into [bug 222](bug-222-a-posing-relay-puts-off-a-refusal.md).

## Tried again, and still open

We guessed that the relay's own stale keys were much of it: it looks at its servers twice a second, which nearly doubles the time in which a restart spoils a query.
So we had it look at all of them before every pin. In the test's story that changed nothing. Both with it and without, reads complete at 2, 3, 4 and 5 restarts a second, and fail at 6 and 8. We took it out again.

That is the limit of any retry. With 5 down, 3 more answers can be spared, and a key is at least 600 ms old when its query arrives: 3 / 0.6 s is 5 a second. The test has 8. Two designs would pass it, and neither is built:

| Design | Why not yet |
| --- | --- |
| The relay keeps the 30 answers that it got, and the reader seals the same queries again for the new keys | The half that sends has only sealed queries, and with the plain ones and the aim it would know the name. So the secret half would seal, in a new exchange that a relay can call for |
| A server gets its key back after a restart, from its disk or from shares held by its peers | Whoever steals its disk then opens the recorded queries of the last two hours |
