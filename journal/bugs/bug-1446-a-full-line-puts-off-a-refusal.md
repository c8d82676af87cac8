# Bug 1446: a full line puts off a refusal beyond 5 s

**Open.** Found by a review of the fixes for slow lines, made within the project. An outage that begins while the servers' sums fill a reader's line ends a long read after 26 s, or 37 on busy cores. The case `1446-…` shows it. By reading, a plain read without a relay can last until its cap, which is minutes.
Likewise an only relay that sends filler at 16 KiB a second holds a read for 20 s a slot, where it was 7. `retries/tests.rs` has that time.

**Cause.** On a full line a paused server looks like a starved connection, and filler like a fold.

**Why it stays.** The shorter times refused healthy reads on slow lines, which is [bug 1153](bug-1153-a-slow-line-passed-for-an-outage.md). Asking the servers beside a slow fold has not been tried. It would show them the address of every reader on a slow line.
