# Bug 1741: `status` allowed 6 more failures while the librarian reached only 34 servers

**Fixed.** Found by a test of the operator's tools, made within the project, on real processes. One operator then restarted a server, as `doctor` allowed, and all writes were refused.

**Cause.** The figure counted the servers that answered whoever asked. A librarian said only whether it reached enough.

**Fix.** A librarian's status lists the shares that it has long heard nothing from. Those of them that are ready are named as its trouble, and the fewest that any librarian has come off the figure. Where a commit takes two, it is the second fewest.
A librarian takes a moment to notice a server that is back, so `status` and `doctor` first ask again, as they do for servers that are catching up.

**What failed.** The first fix took the best of three librarians, and left out those that were blocked, so that the figure rose once writes had stopped. A check of it, made within the project, found both.

**Tests.** The two cases 1741. **Cost.** A byte in every status, and a few seconds for each `status` while such a link is cut. A relay's links still do not count, since readers can use another.
