# Bug 860: a read that had pinned once was not refused within 5 s

**Open.** Found by three fresh seeds of [a long search](../measurements/a-long-search.md#after-the-redesign), after the product had been frozen for its last checks. No answer was wrong,
and each read ended within the reader's cap. The causes were read from the seeds' messages, and no fix has confirmed them.

| Seed | Commit | The read took | What happened |
| --- | --- | --- | --- |
| 6988815470 | `d65990f6` | 18.7 s, and then succeeded | A reader without a relay had pinned when every server restarted. It began afresh for their new keys. Too many then failed, and the rest said `Behind` until those were back. |
| 6988808654 | `7818ce40` | 5.5 s | The only relay was deaf for 1.5 s, and the servers took 1.5 s to show the outage. The relay then returned, pinned, and was cut off. |
| 6988814790 | `d65990f6` | 6.0 s | The only relay, a hostile one, pinned and then did not answer. Four servers of ten could be reached. |

**The cause of the first.** A reader asks how many servers are up once they have kept it waiting for a pin for 2 s. But `Retries::lacks_a_pin` holds only while no attempt has *ever* pinned.
So an attempt that must pin again waits for as long as some server says `Behind`. Two stories confirmed it. If the outage comes before the first pin, the read is refused within 5 s, and if it comes after, at 20 s.

A fix would have to tell this from restarts in quick turn, where a reader also pins again and again, and must not give up ([bug 715](bug-715-keys-changed-faster-than-a-long-line.md)).

**The cause of the others.** While an attempt that has pinned is running, a report of an outage must stand for 2.5 s, however late it came. The limits add up to more than 5 s.
That is promised only to a reader with an honest relay, so here the simulation asks for more than the promise does, if a relay that is cut off does not count. Its check was left as it is.
