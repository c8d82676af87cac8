# Bug 44: two relays overruled a sound third

**Closed** by [Retries without a deadline](../decisions/retries-without-a-deadline.md): a report of an outage yields to 34 signatures, however late the sound relay is asked. What follows is from before that.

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

**Tried again.** Another tester, in a review made within the project, apart from the code, tried to break this on real processes. In Rust, 32 of 32 reads succeeded with two relays cut off and the third slow.

**The rest, in the page and the TypeScript reader,** which cannot reach a server. A relay that is slow shows signs of life, and a silent one does not. So once a second relay has agreed with the accuser, the reader goes on
waiting for the others' status until they have been silent for 0.8 s, after which a relay counts as down anywhere else too. It waits at most 1.5 s, and never up to the deadline.
"Nor do they overrule one that takes 600 ms over its status", in `lateness.test.ts`, failed without that. Three tests beside it keep the refusal in time. This was run on a simulated clock only.
With three relays or more, the refusal in a real outage comes up to 0.4 s later if one is silent, and up to 1.1 s later if one holds its status back.

**That was not enough.** A tester of the readers, in a review made within the project, apart from the code, ran it on real processes. With the sound relay's replies 0.5 s late, 25 of 30 reads by the TypeScript reader were refused.
A relay that is cut off pins well, and accuses only after 1.8 s. By then the second such relay was at work, and the dissenter had to wait until that was late too. Then two accusations ended the read as soon as the dissenter's pin was late.

Now a dissenter is tried at once, does not stand back for another attempt, and is waited for until the deadline however many accuse. Two accusations still make the refusal `unavailable` then.
The Rust reader is unchanged: once a relay has dissented, it settles the next accusation by asking the servers.

The six tests "nor do … overrule one whose every call takes …" in `lateness.test.ts` failed without that. They also showed that a dissent or a success was lost if it came in the same tick as a timer, which is mended.
Four tests beside them keep the refusal in time when a relay denies an outage. On real processes, with the sound relay 0.5 s late, 0 of 12 reads were refused, against 10 of 12 before. At 0.2 s it was 0 of 12, and with no delay 0 of 30.
With 7 servers paused, all 48 reads were refused within 4.5 s, as before. In half of them a relay was paused too. If another was also 0.5 s late, most of those said `deadline`, before and after.

**The cost.** After an accusation the dissenter's scan may run beside another. A relay that denies a real outage and holds its attempt puts off the refusal until the deadline.
The reads at 0.5 s took up to 4.1 s of the 4.4 s allowed, so a sound relay that is much slower still will not finish in time.

**Further away.** Another tester, in a review made within the project, apart from the code, had 237 of 237 reads answered with the sound relay up to 0.5 s late. At 0.7 s, 3 of 12 were refused, and at 0.8 s 17 of 18,
with a false word of an outage. That relay alone serves them all. There were three causes.

- A relay that is 0.8 s away seems silent, so its status was not waited for. Now it is, for the same 1.5 s at most.
- A second accuser ended the read if the dissenter did not dissent again in time. Now once is enough.
- Each accuser in turn overtook the sound relay's pin. Now a relay that was overtaken, and is needed after all, has 1.5 s for its next pin. Mending only the first two gained nothing on real processes.

Two more tests in `lateness.test.ts` cover them, and one failed without each of the three. On real processes, on a very busy machine, with a stand-in for the accusations, 9 reads were made at each distance.
At 0.7, 0.8 and 1 s, 9, 7 and 7 were answered, against 1, 0 and 0 before. The Rust reader asks the servers itself, and is unchanged.

**The cost.** With three relays or more, of which one is silent, the refusal in a real outage comes up to 1.1 s later, still within the deadline. If one relay is late and a second fails after a slow pin, a third is tried up to 1.5 s later.

**What is left.** If both accusers are asked before the sound relay, the read needs 1.8 s for an accusation and then three calls, which do not fit into 4.4 s once a call takes about 0.8 s. The refusal then speaks of an outage.
A longer deadline would let a relay that denies a real outage put off its refusal beyond the 5 s that are promised. Remembering a dissenter from one read to the next would give such a relay every turn, and we did not try it.
"Nor do they overrule one that is asked last, and is 1.2 s away" is expected to fail.
