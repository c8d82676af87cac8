# Bug 1470: a cloned machine used its pads twice

**Partly fixed.** The threat model had it as a limit, and a review of the promises, made within the project, counted it against the first. An open reader keeps the pads of its next read for up to 50 minutes. Two copies of its
machine both aimed with them, and the difference of the aims shows both targets. A real reader that was stopped for 6 s, or given another `boot_id`, still aimed the set that it had.

**Causes.** Nothing ended a set but its keys' age. And a new set would not have been enough. The kernel's generator is cloned too, unless the hypervisor tells it. AWS-LC, as we build it, draws HPKE's sender keys from a
generator in the process's memory, so copies would have sealed different queries under one keystream. Those two were found by reading.

**Fix.** A set serves only within the run in which it was made (`crates/client/src/network/continuity.rs`). That is checked twice a second, and again as the set is taken. A run ends when

- the two clocks drift apart by half a second, the time goes back, or the process has stood still for 5 s;
- the process's id, the kernel's `boot_id`, or the disruption marker of `/dev/vmclock0` changes;
- a request for news fails, as it does in a copy whose connection is no longer its own;
- the relay no longer has the set, as when another copy has aimed it.

Every generator's seed has both clocks mixed in, and HPKE's sender keys come from such a generator. A forked child already drew afresh.

**Tests.** The case `1470-…`, tables of clocks in `continuity.rs`, one in `fresh.rs`, and two in the simulation's `following.rs`. No real virtual machine was cloned, and no machine with `/dev/vmclock0` was tried.

**Cost.** One more set after each false alarm, such as a laptop's sleep. Queries are sealed by the `hpke` crate in place of AWS-LC.

**What is left.** A copy that is given no sign cannot know that it is one: its memory and all that it can read are the original's.

- If the hypervisor resumes both clocks where they stood, and `/dev/vmclock0` is absent or closed to the user, a read that begins before the next request for news has failed still aims the old set. That is about half a second.
  A hostile relay that goes on speaking to both copies can lengthen it, until the clock is set right.
- A page and Node have only the clocks and the network. Their clocks are coarse, so they rest more on the system's generator.
- A read that is under way goes on in both copies, for the one name.

Only making no set ahead closes the first, at the price of uploading one in every read. In Rust that is `Options::prepare`. `known_bug_1470_…` in the simulation shows the window.
Hiding the aim under a fresh key was thought through and dropped: each server must still open it, and one server that sees both is enough.
