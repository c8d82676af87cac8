# Bug 380: a build of the tests copied a folder that Cargo was changing

**Fixed.** A whole run of the checks failed with `tar: .fingerprint: file changed as we read it`. Every test in it passed.

The builds with planted bugs and for the graphics card begin with a copy of the usual build's dependencies. Since [bug 243](bug-243-web-tests-on-a-very-busy-machine.md) they
start together with the tests of the documentation, for which Cargo writes to that folder.

`scripts/borrow-dependencies` now holds Cargo's own lock on the folder while it copies. `testing/test_borrowing.py` shows it, and fails without the lock.
It costs those two builds a wait of some seconds.
