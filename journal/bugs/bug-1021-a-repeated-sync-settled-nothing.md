# Bug 1021: a repeated `sync --delete` exited with 0 while the document could still be read

**Fixed.** Found by a review of the clients, made within the project. The first run was killed just after its commit, and an open reader got the document after the second in 28 of 30 rounds.

**Cause.** The second run found nothing to do, and so settled nothing.

**Fix.** `send_all` settles the snapshot that its caller relied on, unless a receipt has brought a later one. That also covers `put` of a folder whose files are all unchanged.

**Tests.** `a_sync_that_has_nothing_to_do_still_has_earlier_deletions_settled` and `repeated-sync-ends-before-its-deletion-settles.py`.

**Cost.** A run with nothing to do needs a librarian, and in a busy library takes up to a second more.
