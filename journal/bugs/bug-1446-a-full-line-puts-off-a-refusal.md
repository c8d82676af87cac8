# Bug 1446: a full line puts off a refusal beyond 5 s

**Fixed for an honest relay, and open without one.** Found by a review of the fixes for slow lines, made within the project. An outage that begins while the servers' sums fill a reader's line ends a long read after 26 s, or 37 on busy cores. The case `1446-…` shows it. By reading, a plain read without a relay can last until its cap, which is minutes.
Likewise an only relay that sends filler at 16 KiB a second holds a read for 20 s a slot, where it was 7. `retries/tests.rs` has that time.

**Cause.** On a full line a paused server looks like a starved connection, and filler like a fold.

**Why it stays.** The shorter times refused healthy reads on slow lines, which is [bug 1153](bug-1153-a-slow-line-passed-for-an-outage.md). Asking the servers beside a slow fold has not been tried. It would show them the address of every reader on a slow line.

## An attempt that was undone

In `a404911b` a reader on a full line counted the servers over connections that carried nothing else. If too few answered it hung up on all, and counted again. After a false alarm it asked four at a time. An only relay was asked for its status by a second connection.

These are single runs on busy cores, with a queue of 64 KB. Seven servers were paused 4 s into a long read.

| Line | Refused through the only relay | Refused without one | A read without one and with 6 down, before | And after |
| --- | --- | --- | --- | --- |
| 10 Mbit/s | 3.4, 3.5 s | 4.1, 8.6 s | 14.5 s for 4 slots | 17, 18 s |
| 2 Mbit/s | 3.9, 4.0 s | 5.3, 7.2 s | 14 s | 17, 23 s |
| 1 Mbit/s | 4.2, 4.5 s | 8.1, 11.3 s | 144 s | 34, 43 s |

A review of it found harm without any outage, which is worse than a late refusal:

- With one writer at work, a direct read at 2 Mbit/s took 42 to 60 s, where it had taken 16. The turns probably outlasted the snapshot.
- With too many full disks the relay called itself blocked, and a slow long read was refused while its bytes were arriving.
- Each read opened its own second connection, so 60 at once reached a credential's limit of 40.

Believing the first count had failed earlier: on a full line 21 to 36 sound servers missed it. The half for relays looks worth another try, with one second connection for the device, and the roll call on it too.

Filler of 16 KiB a second is what an honest relay behind a slow line would send. Only asking the servers could tell them apart, and that would show them every reader on a slow line.

## The half for relays

A lone relay's refusal waited behind the folds that it had already sent. Once the line has been full for half a second, a read that is 2 s old now asks that relay for its status, as it does where there are several.
The status and the roll call went by a second link while the first was busy on a full line. That link is gone, since small calls now [pass long replies](../decisions/small-frames.md).
A relay that is blocked by full disks [refuses no read](bug-1761-full-disks-refused-a-slow-read.md). Nothing changes for a reader without a relay.

On real processes and busy cores, the case `1445-long-…` with `prompt 2000` was refused after 4 s, and after 11 before. At 10 Mbit/s it was 3 and 4. Those are single runs. The cases `1153-…` still pass.

**Cost.** One more connection, and a status each second for each slow read.

**Tests.** The simulation's `stalls.rs` has the refusal at 0.5 to 2 Mbit/s, with the same calls at the same times for every name, and eight reads that share the link. `known_bug_1446_…` there is the reader without a relay, which takes 23 s.

## Can the second link's handshake time a decoding?

**It can overlap one, and no leak was shown or ruled out.** A handshake goes on after its call has been cancelled. A wiretap, changed for this alone, dripped a fold until the reader dialled again. It answered that handshake just after the fold's last byte, and the reader finished it in 400 of 400 visits.

It then timed the handshake for a document that expands to 1 MiB against a missing one, with a decoder that was made to sleep through its pause. That leak is known, and was not found in 200, 300 or 110 rounds, on cores with many times too much work. So the real decoder was not measured.

By reading, a handshake is one more reaction of the network half, like [the hang-up](../decisions/a-busy-pause.md):

- It runs on that half's threads, and the decoder's core stays busy until the pause ends. It is a longer computation than a closing, so it may feel shared caches more.
- `lanternfold get` closes every link before it decodes. A page's second link is no connection of its own, and the page connects only to its host.
- The first link is no different. A late relay makes a reader dial another relay or the servers, any of which can hold its handshake back. What is new is that a lone relay needs no helper.

Nothing was changed. Dropping the second link with its last call would leave those other handshakes, and dropping them all would make distant nodes be dialled again and again.
