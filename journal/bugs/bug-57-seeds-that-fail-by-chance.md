# Bug 57: seeds failed by chance

**Fixed,** as far as their causes were known. Every family replays and the unused draws are gone, as [the long search](../measurements/a-long-search.md#replaying) tells. That search left 25 seeds of 100,000 that failed. Of those, 17 still did so
before this change, and we read the messages of 10.

| Cause | Now | Story |
| --- | --- | --- |
| A hostile relay used up most of each step's patience, or held a pin under the name of a download (bug 101) | The last half of the deadline is kept for another route, unless bytes or slots are coming. A download that is overtaken lets others begin theirs | `a_relay_that_is_nearly_late_at_every_step…`, `a_relay_that_throttles_a_download…` |
| A long retrieval whose first slots came late ended after 5 s | Slots put off the deadline by more than 0.2 s only once they have been coming for 1.5 s | `a_long_retrieval_whose_first_slots_come_late…` |
| Siblings had made keys apart, and then a new sibling forbade handing them over. They had none in common for 8 s | The next key is offered as soon as that shows | `siblings_that_made_keys_apart…` |
| A reader waited 3 s for servers that were behind, or learned the same useless key again | [Bug 52](bug-52-servers-that-were-back-were-not-asked.md), and keys are taken from servers that keep up, and at every other try from another replica first | `moving.rs`, `keys_are_not_taken_from_servers_that_are_cut_off…` |
| A replica that had just fallen silent was asked for history server by server | After a silent one, every other turn goes to the far end of the line | `a_replica_that_falls_silent_just_after_a_pin…` |
| A reader waited 1.5 s, twice, for a hostile server to bring history that all others had removed | It waits 0.5 s, and starts afresh | `a_newcomer_starts_afresh_each_time…` |

**Not mended:** seed 189762, in which the checker asks replicas for an order that they do not promise, and 155530, a write that was refused as an outage moved, which no longer shows. The search was not repeated at its full size.
While these changes were made, 740 other seeds passed, 540 of them from the hostile families. Each story was seen to fail without its fix.

**The cost.** A read that has used up 2.2 s makes a second try up to a second sooner than it did.

**Tried again.** A review made within the project, apart from the code, read `grace` and `Ring::note_held`. A hostile sibling can only have a new key offered early, after the siblings have changed.
"Unless bytes are coming" let a relay use up the deadline after all: that is [bug 221](bug-221-a-dripped-download-used-up-the-deadline.md).
