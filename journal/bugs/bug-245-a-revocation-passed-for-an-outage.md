# Bug 245: a revoked person was told of an outage

**Fixed.** They were shut out all the same, but with exit code 4 and "only 20 of 40 servers are available".

**The cause.** A pin gives up at the 20th refusal, and believes a reason only if 20 servers give it. So one server that refused for a reason of its own, among the first 20, hid the 39 denials.

**The fix.** While the servers that have yet to speak could bring the denials up to enough, `of_cell` waits for them, until 2 s after it began. It takes as many denials as before.

**What failed.** The first fix waited only 200 ms, and only if over a quarter of the cell had denied. A review made within the project, apart from the code, found that this left out late denials,
ten servers that refuse otherwise first, and the quorums of writes.

**The tests.** `a_card_with_a_persons_key_is_refused_and_blocks_no_revocation`, in which one server has the wrong key, failed in 4 runs of 4 without any fix, and was not changed.
[`quorum.rs`](../../crates/net/tests/quorum.rs) has the review's cases on a simulated clock, and failed with the first fix.

**The cost.** One false denial can hold up a refusal for 2 s, if other servers are slow too. Silent servers take as long to count as lost.

**Tried again.** Another tester, in a review made within the project, apart from the code, tried to break this on real processes. 24 of 24 revoked reads exited with 6. Late denials were not tried.
