# Bug 1163: a distant librarian kept a new member out

**Partly fixed.** Found by a review of the keys, made within the project. With the librarian 400 ms away, she was told at every try that she was no member.

**Cause.** A command waited 0.8 s for its keys, connecting included, and then ended.

**Fix.** It waits 2 s, as for any silent node. The case `1163-…` shows it.

**Cost.** While every librarian is silent, a device with outdated keys waits that long at its start.

**What is left.** Three round trips must fit, so by arithmetic it still happens beyond about 650 ms.
