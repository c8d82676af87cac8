# Bug 1163: a distant librarian kept a new member out

**Partly fixed.** Found by a review of the keys, made within the project. With the librarian 400 ms away, she was told at every try that she was no member.

**Cause.** A command waited 0.8 s for its keys, connecting included, and then ended.

**Fix.** It waits 2 s, as for any silent node, and 1.4 s more for a librarian that has shown itself by then. That goes by the line's clock, since a later review found that a dead name server used the time up.
A reader's or writer's keyring that is older than the roster no longer says "not a member", but that the keys have yet to come. The case `1163-…` and `a_new_member_is_never_told_that_she_is_none` show it.

**Cost.** While every librarian is silent, a device with outdated keys waits that long at its start.

**What is left.** A command still gets no keys from a librarian that is over 1 s away, as `known_bug_1163_…` shows.
