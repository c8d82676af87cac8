# Bug 54: a large `put` had files refused, and a woken librarian delayed a refusal

**Fixed,** both before this entry was written. It adds their tests.

- `put` sent 384 files at once to a librarian that has 256 places for a writer. Both now use one constant, and `no_more_files_are_sent_at_once…` holds them to it. The first case now stores 6,000 of 6,000.
- A librarian that had just woken vouched for servers that it had not called. It [goes by when it last heard from them](../measurements/a-long-search.md#refusals-and-waits).
  `a_librarian_that_has_just_woken…` is the first case. It failed at `d7075b0`, and passes.

**The cost.** None.

**Tried again.** A review made within the project, apart from the code, read both tests, and ran the story. The test of `put` only holds one constant to another, so the first case is the evidence there.
