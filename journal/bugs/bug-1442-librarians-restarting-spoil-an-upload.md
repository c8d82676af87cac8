# Bug 1442: librarians that restart in turn spoil a long upload

**Open.** Found by a review under load, made within the project. Two of three were always up, and `put` said that none could be reached. The case `1442-…` shows it.

**Cause.** The first two chunks get one try for each librarian, however far apart the failures are (`client/src/network/uploads.rs`).

**What failed.** Giving a chunk whose connection broke the 12 s of later chunks. Probably three restarts took longer than that, and the time must count from the last failure.
