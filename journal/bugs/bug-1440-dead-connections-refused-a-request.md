# Bug 1440: connections that had died silently refused the next request

**Partly fixed.** Found by a review under load, made within the project. After a change of networks, Node's next read waited 20 s and was refused. With one librarian, so was the next write of a Rust client, after 2 s.

**Cause.** A page counts silence for a front, and its probes over other connections showed that alive. A writer's patience ended just as its dead connection was dropped.

**Fix.** Once every route of a page has brought nothing for 5 s, it asks them again. A writer whose connection to its only librarian has broken asks once by a new one. The case `1440-…` shows both.

**What is left,** as `known_bug_1440_…` shows. A page's write that itself goes into a dead connection waits for two minutes.
