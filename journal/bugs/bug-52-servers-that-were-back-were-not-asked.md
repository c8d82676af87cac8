# Bug 52: a reader did not go back to servers that had recovered

**Fixed.** Never more than 6 were out, and the read was refused.

- A server's refusal was final. One that said that it was in trouble over 0.3 s ago is now asked once more before a retrieval is given up, with the same bytes.
- Servers that stalled counted as at hand, so the reader never learned the keys of those that had come back. After 1.5 s a late one no longer counts.

Relays share this code, so the page gains too. The two stories of `moving.rs` are the first case, and both failed without the fix.

**The cost.** If so many servers are over 1.5 s late that a retrieval needs them, a liar who says that it lacks the key can now make it start afresh.

**Tried again.** A review made within the project, apart from the code, read what a liar gains by saying that it lacks the key. It gains a fresh start only while so many others are out or late that it is itself needed,
and then it could as well be silent. A query that is sent again has the same bytes.
