# Bug 860: a read that had pinned once was not refused within 5 s

**Fixed.** It is also listed as bug 1152. Found by three fresh seeds of [a long search](../measurements/a-long-search.md#after-the-redesign), after the product had been frozen for its last checks. No answer was wrong,
and each read ended within the reader's cap.

| Seed | Commit | The read took | What happened |
| --- | --- | --- | --- |
| 6988815470 | `d65990f6` | 18.7 s, and then succeeded | A reader without a relay had pinned when every server restarted. It began afresh for their new keys. Too many then failed, and the rest said `Behind` until those were back. |
| 6988808654 | `7818ce40` | 5.5 s | The only relay was deaf for 1.5 s, and the servers took 1.5 s to show the outage. The relay then returned, pinned, and was cut off. |
| 6988814790 | `d65990f6` | 6.0 s | The only relay, a hostile one, pinned and then did not answer. Four servers of ten could be reached. |

**The cause of the first.** A reader asks how many servers are up once they have kept it waiting for a pin for 2 s. But `Retries::lacks_a_pin` held only while no attempt had *ever* pinned.
So an attempt that must pin again waited for as long as some server said `Behind`. Two stories confirmed it. If the outage comes before the first pin, the read is refused within 5 s, and if it comes after, at 20 s.

A fix has to tell this from restarts in quick turn, where a reader also pins again and again, and must not give up ([bug 715](bug-715-keys-changed-faster-than-a-long-line.md)).

**The cause of the others.** While an attempt that has pinned is running, a report of an outage must stand for 2.5 s, however late it came. The limits add up to more than 5 s.
That is promised only to a reader with an honest relay, so here the simulation asks for more than the promise does, if a relay that is cut off does not count. Its check was left as it is.

**Fix.** The roll is called whenever an attempt lacks a pin and nothing has come for 2 s, or 1.5 s after a fresh start, as often as that happens. A new pin ends that suspicion. Refusals of a second pin no longer put off the cap, which had held a long read for 100 s.
The word of servers that the reader has itself heard ends the read by 4.8 s, though it stands for at least 1.5 s.

**Tests.** The case `1152-…`, and `a_read_under_way_is_refused_in_time_when_every_server_restarts`, which allows 5 s with none to two relays.

**The other two.** Their seeds tell other stories at later commits, so `stalls.rs` has each as a story, at 36 timings. Where the only relay pinned late and then answered nothing, 10 of those were refused after 5.0 to 6.4 s.
The servers took 2 s to count as lost, and only then were the relays given 1.5 s to contradict them. They are now asked as soon as too many servers are doubtful, so the two waits overlap and a relay has as long as before.
All the timings then end within 5 s. It costs each relay a pin, from a reader that has turned to the servers and hears too few. `a_slow_relay_that_has_servers_enough_is_still_waited_for` guards the other side.

A relay that sends filler is [bug 222](bug-222-a-posing-relay-puts-off-a-refusal.md), and hostile servers that stall are [bug 1760](bug-1760-nodes-that-never-answer-hold-a-read.md).

**A read that succeeded.** Once the case's read completed although every server had restarted. The case then stopped its reader by the time, and took a process that still ran for one that still fetched.
But that read fetches for 8 s on busy cores, and decodes for 11. Stopped on purpose just after its last range, it again exited with 0. The case now goes by the bytes, and counts a success as the bug.
