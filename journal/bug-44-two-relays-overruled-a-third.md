# Bug 44: two relays overruled a sound third

**Partly fixed.** Two relays of three had lost their way to 7 servers, and most reads were refused with all 40 up.

A reader took the first other relay that agreed with an accuser for proof of an outage, even if one had just disagreed. Both readers now ask every other relay for its
status, and believe in an outage only if none finds enough servers. One that does is tried next.

`relays_that_have_lost_their_way_to_some_servers…` shows it with three relays and five, and `lateness.test.ts` for the page. Both failed without the fix. The first case now has 0 of 20 reads refused.

**The cost.** In a real outage a reader calls every relay once, and waits up to 0.4 s for one that is silent. A relay that falsely says that all is well gets a try, and so can put off the refusal until the deadline.

**Tried again.** A review made within the project, apart from the code, ran an outage with a relay that says that all is well and holds every retrieval, in each place among two relays and three.
The Rust reader was refused within 5 s each time, and `a_relay_that_says_that_all_is_well…` keeps that. It read the same path in the page's reader.
The first case had 0 of 20 refused in one run. In another, on a machine so loaded that a direct read failed too, it had 4. That was not traced, but a sound relay that took over 0.4 s to give its status was still overruled.

**The rest, in Rust.** If a relay has not given its status in time, or a second accuses after one has dissented, the reader asks the servers itself. If it finds enough, the accuser is no witness.
`relays_that_have_lost_their_way_to_some_servers_do_not_overrule_a_slow_one` failed without that. It costs up to 0.4 s more in a real outage with a silent relay, and the servers then see that reader ask for their status.

**Still open in the page and the TypeScript reader,** which cannot reach a server. To them a slow relay looks like a silent one, and waiting for it would put off the refusal in every real outage.
"Nor do they overrule one that takes 600 ms over its status", in `lateness.test.ts`, is expected to fail.

**Tried again.** Another tester, in a review made within the project, apart from the code, tried to break this on real processes. In Rust, 32 of 32 reads succeeded with two relays cut off and the third slow.
