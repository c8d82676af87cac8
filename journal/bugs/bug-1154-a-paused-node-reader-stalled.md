# Bug 1154: a Node reader that was paused stalled for up to six times as long

**Fixed.** Found by a review under load, made within the project.

**Cause.** The pauses that hide aiming and opening are fitted to a step that is timed by the wall clock, and had no limit. In Rust an overrun opening doubled its pause without limit too.
A pause also used up a read's deadline, and counted as its relays' silence, which ended in "no relay could be used".

**Fix.** A timed step counts for at most 150 or 900 ms. A pause that is overrun by far grows in equal steps. Links and attempts go by [the line's clock](bug-1153-a-slow-line-passed-for-an-outage.md), and an attempt that breaks as the device wakes is made again.

**Cost.** A device that really needs longer for such a step falls back on doubling its pause.

**Tests.** The case `1154-…`, `a_pause_uses_up_no_time_and_no_route`, and `it_does_not_count_a_pause`.

**Starved cores are another matter.** The recorder ran with `--load 0.3`, up to two at a time, on five cores that were also compiling. Seeds 137841 and 272881 kept every promise, and so did 153547 and 623838 with `--slow-line 2000`.
In 476692 and 706156 no read was refused without excuse, but 6 and 11 of the Node reader's operations took over 30 s. That stays among the known issues.
