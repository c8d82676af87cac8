# Bug 47: a read waited for an instant at which all 34 links were open

**Fixed.** With 6 down and connections being reset, plain reads took seconds and long ones were refused.

The wait itself [had been removed](../measurements/a-long-search.md#refusals-and-waits): a server that has been heard counts. What was left is that a gatherer paused for 100 ms after every reset, and one reset fails
all the slots on a link. It now asks again after 10 ms, and the link paces its own dialling.

A reader without a relay also went on without the keys of servers that were reset as it connected. It then had no spare answer, and often started afresh. It now waits up to 0.4 s for a quorum's keys.

`resets.rs` has the three stories of the first cases. They failed at `d7075b0`, and passed before these changes too. The changes are for the story of a long retrieval under resets in `rare.rs`, which passed only on some dice.
With the shorter pause alone it still failed on 5 sets of dice in 12. With both it passed on 24 of 24, and its slowest read took 2.7 s of the 3 that it may.

**The cost.** In an outage a reader without a relay waits 0.4 s for keys that will not come.

**Tried again.** A review made within the project, apart from the code, read the pauses and the wait for keys, and ran the stories of resets. Both waits are bounded, and follow no name.
