# Bug 494: a hostile server can make a new device without a relay miss its deadline

**Closed** by [Retries without a deadline](../decisions/retries-without-a-deadline.md): the newcomer starts afresh until it has the catalog. What follows is from before that.

**Open.** The read is refused, and nothing is wrong with any answer.

**How it showed.** The developers' search of fresh seeds at `91614a8` found it in seed 711207. [An earlier search](../measurements/a-long-search.md#the-last-search) had met the like in seed 126167.

**Cause,** read from the seed's messages. The device asked for the catalog's outline and then for its blobs, and a server that drips its replies kept it waiting for 2 s. By then the checkpoint had been removed,
which small libraries under many writes do within seconds. It asked every other server in vain, started afresh, and had no time left.

**What is left to try.** Starting afresh as soon as more servers than can lie have said that a blob is missing, and counting the time that the hostile server took as the download's.

**Test.** `known_bug_494_…` in `newcomers.rs` is expected to fail. One server never gives history, and checkpoints follow each other so fast that download after download loses its own.
