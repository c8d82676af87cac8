# Bug 1001: a forked job got another job's receipt

**Fixed.** Found by a review of the clients, made within the project. A Python program opened a client and then forked three jobs, each with a client of its own, which put A, B and A.
The third got the first's receipt, and the library kept B.

**The cause.** A write's id came from `rand`'s generator of the calling thread. Opening any client seeded it, and each child inherited it in that state. The librarian takes the same id with the same content for a retry.

**What else was drawn that way.**

| Drawn | On which thread | Across a fork |
| --- | --- | --- |
| The ids of writes, and the relay to try first | The caller's | Repeated |
| The name of a draft in the state folder | The caller's too | Repeated, so one of two jobs that made a folder together could fail |
| A new signing key | The caller's | Repeated, for a Rust program that forks |
| Queries, pads, the seeds of masks, and a long document's key and salt | One that the client's runtime starts | Safe only as long as nobody moved that work |
| The ephemeral keys of HPKE and TLS | Any | AWS-LC draws them, and reseeds after a fork |

A Python client that was opened before the fork already refuses every call in the child.

**The fix.** `protocol::fresh` seeds a generator from the operating system for each job, and keeps no state. All of `crates/protocol` and `crates/client` draws from it, and clippy refuses `rand`'s own generator in both.
A draft's name comes from the operating system too. Reseeding when a client opens would have been less work, but misses whatever is drawn without a client.

**The cost** is one system call for each draw, so about 45 for a retrieval. It was not measured.

**The test** is `test_forked_jobs_that_repeat_a_write_each_make_it`, in `python/tests/test_client.py`.
