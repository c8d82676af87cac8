# Bug 1783: reads are refused for seconds if six servers wake from an import just as six others go

**Open.** Found by [the recorder's growth run](../measurements/checking-growth.md), in a review made within the project, and met again with the same seed. 7 reads and 2 writes were told that only 28 to 30 servers are available,
up to 2.5 s after six had resumed that had been paused through 20,000 documents. The cores had no idle time.

**Cause,** inferred and not traced. A server that is behind answers only once it has caught up, and a reader does not wait for that as it does for a slow line.
After two imports of 1,500 the recorder's episode `slept_through` refused no Rust reader.

**Not yet tried.** Counting a server's catching up as progress, so that a read waits for it within its own deadline.

**Test.** The case 1783, which gives the six a fortieth of a processor.
