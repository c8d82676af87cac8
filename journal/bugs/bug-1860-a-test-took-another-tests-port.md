# Bug 1860: a node of the guides' tests never listened

**Fixed.** Found by a whole run of the tests, made within the project. In a test of sharing, the server at port 20,000 ended at once, and `node wait` waited ten minutes for it.

**Cause.** The tests of etcd took ports from 20,000 on a loopback address of their own, and claimed none. The guides' nodes listen on every address, so the two collide. The check for free ports looked only at 127.0.0.1, and passed over the ports that a guide uses later.

**Fix.** The tests of etcd claim their ports as all others do. A claim now tries every port of its run, on every address. The browser's tests had the same mistake in another form: nginx and a hostile relay took a port from the system, let it go, and listened there later, when any connection could have taken it. They claim theirs too.
A guide's test that fails prints the last lines of each node's log.

**Test.** `ports_are_not_claimed_while_somebody_listens_at_one_on_another_address`.

**What we guessed wrongly.** That Python's tests took ports without a claim. They do not.

**Not explained.** A like failure at port 23,400, while other work ran on the machine. No test uses that port unclaimed. The claim would now notice a stranger who is there first, and the log would name the cause.

**Cost.** None.
