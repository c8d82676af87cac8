# Bug 47: a read waited for an instant at which all 34 links were open

**Fixed.** With 6 down and connections being reset, plain reads took seconds and long ones were refused.

The wait itself [had been removed](a-long-search.md#refusals-and-waits): a server that has been heard counts. What was left is that a gatherer paused for 100 ms after every reset, and one reset fails
all the slots on a link. It now asks again after 10 ms, and the link paces its own dialling.

`resets.rs` has the three stories of the first cases. They failed at `d7075b0`, and passed before this last change too. That change is for the story of a long retrieval under resets in `rare.rs`, which passed only on some dice.

**The cost.** None that we know of.
