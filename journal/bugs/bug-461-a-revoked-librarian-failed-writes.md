# Bug 461: a revoked librarian that was left running made writes fail

**Fixed.** It came with a fix of [bug 10](bug-10-a-receipt-on-the-librarians-word.md). Nothing was lost, and a repeat worked.

**How it showed.** Found by a tester of the readers' fixes, in a review made within the project, apart from the code. 4,500 writes after a revocation, 10 of 10 devices that had not heard of it were told
that their write might or might not have been applied. None was stored.

**The cause.** The writer sent the write to that librarian while it was still checking the roster. So the write was in doubt, and could not leave that librarian's stale snapshot. The others keep only the last 4,096 receipts, and could not tell whether it had been applied since.

**The fix.** If a librarian says that it does not reach the servers, both writers let the check of the roster end before they send it anything, and send nothing to one that is revoked.

**What failed.** That alone left 6 of the 10 failing. A revoked librarian said that it did reach the servers, since it heard their denials. It now leaves out those that deny it.

**Tests.** `a_revoked_librarian_that_is_left_running_is_sent_no_write`, and the last of [`revocation.test.ts`](../../web/reader/test/revocation.test.ts). Both failed without the fix, and the latter also with only its first half. In the first case 10 of 10 are now stored.

**Cost and limit.** In an outage a write may be sent up to a second later. A thief who lies about its status can still leave one write of each such device in doubt, as it can by hanging up.
To prevent that, a first write would always have to wait for the roster.

**Tried again.** Another tester, in a review made within the project, apart from the code, tried to break this on real processes. 10 of 10 writes were stored.
