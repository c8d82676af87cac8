# Bug 2301: tests in Node that a probe or a stall could fail

**Fixed.** These were faults of the tests. Each of the first four had failed on a busy machine, or was made to.

| Test | Cause | Now |
| --- | --- | --- |
| `unspread-head`, a head that one server has shown | It spliced two rounds of one nonce. If a probe shared either, their challenges differed, and the reader rightly refused the pin. On busy cores 2 of 320 splices met a shared round, and a forced one gives that error | It asks until a round has no other nonce |
| `following`, four withheld keys | With five more servers silent for 300 ms, the relay rightly asks for new keys, and the reader tries again. Stopping five for 0.6 s at a time gives the same transcript | A visit in which the relay itself said that is made again, at most five times |
| `privacy`, the same | The same | The same |
| `blocks`, the quiet of a drawing | It counted from when its own thread got to look | It counts from the quiet's start, and allows no slack |
| `privacy`, `following`, `blocks` and `keys`, a first pin | A relay waits only 0.5 s for a server's key | The tap asks until it has all 40 |
| `blocks`, `hints` and `large`, counts of calls | A late reply rightly brings another, and a set was taken to be parked after 1.2 s | The clock stands still during calls, and it waits for the parking |
