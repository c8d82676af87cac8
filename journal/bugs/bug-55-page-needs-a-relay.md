# Bug 55: a page is refused while every relay is out

**Closed.** [A librarian relays as a last resort](../decisions/retries-without-a-deadline.md#a-librarian-as-the-last-relay). What follows is from before that.

**Open.** No fix exists short of a new feature. It gives no wrong answer, and loses nothing.

**How it showed.** With at most 6 servers down and no relay up, the TypeScript reader was refused 64 times in 5 runs of the check of the promises
(`completes-without-relay`). Promise 3 has no such exception.

**The cause.** Servers speak only TLS with raw public keys on both sides, which no browser can. A page reaches the library through its host and a relay's front, and
through nothing else. The Rust reader turns to the servers itself.

**Why it is not fixed.** Every server would need a front, a certificate and a place in the host's configuration, and the TypeScript reader would need the
relay's gathering and folding. That is a second transport, and was not tried.

**The test,** which is expected to fail: "a reader completes with all 40 servers up while every relay is out", in `web/reader/test/faults.test.ts`.

**Tried again.** A review made within the project, apart from the code, read and ran the test. It fails at the read that follows the relays' closing, and replaces no other test.
