# Bug 245: a revoked person was told of an outage

**Partly fixed.** They were shut out all the same, but with exit code 4 and "only 20 of 40 servers are available".

**The cause.** A pin gives up at the 20th refusal, and believes a reason only if 20 servers give it. So one server that refused for a reason of its own, among the first 20, hid the 39 denials.

**The fix.** If over a quarter of the cell have denied the caller and that is not yet enough, `of_cell` waits a moment for the rest. It takes as many denials as before.

**The test** is `a_card_with_a_persons_key_is_refused_and_blocks_no_revocation`, in which one server has the wrong key. It failed in 4 runs of 4 without the fix, and was not changed.

**The cost.** Such a refusal can come one `USUAL_CALL` later.

**Tried again.** A review made within the project, apart from the code, found by reading that the wrong words remain if the 20th denial is over 200 ms late, or ten servers refuse otherwise first,
and for the quorums of writes. No test shows that yet.
