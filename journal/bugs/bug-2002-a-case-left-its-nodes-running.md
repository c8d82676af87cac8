# Bug 2002: a case left its nodes running

**Fixed.** This was a fault of the tests, found by a review made within the project. After the case that follows the pilot's guide, its 14 nodes ran on.

**Cause.** The harness ends a process's group only while that process lives, and the guide's shell had ended. Nor did it wait for the nodes of an `up` that it had killed, or for a browser's helpers.
Whatever is left takes cores from later tests. It can also write into the case's folder while that is being deleted, which fails the case after its verdict.

**Fix.** `testing/bugs/run` inherits every orphan of a case. It kills each, and waits for it, before it deletes the folder.
The browser's and Node's tests now also check that nobody listens at the ports that they claim, as Rust's and Python's do, since a test's nodes may outlast its claim.

**Test.** After that case no node is left. This was checked by hand.

**Looked into, and not changed.**

- libfaketime 0.9.10 leaves two files in `/dev/shm` when its process is killed. A later process of that id starts all the same, unless the semaphore alone has been removed. No test removes it.
- The failure at port 23,400 in [bug 1860](bug-1860-a-test-took-another-tests-port.md) is still not explained. The guides use no port beyond those that their tests claim.

**Cost.** None.
