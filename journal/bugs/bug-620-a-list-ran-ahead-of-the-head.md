# Bug 620: the API's list ran ahead of the newest head that the device had seen

**Fixed.** Found by a tester of the clients, in a review made within the project, apart from the code, on real processes. It came with the fix of [bug 403](bug-403-a-retrieval-does-not-refresh-the-list.md).

**How it showed.** After a library went back to a backup, `v1/refresh` and `v1/search` showed snapshot 4, and `v1/document` then gave the replaced bytes of snapshot 2. So did `ls` and `get` with the same state.
With no rollback, and the nearer of two relays killed, a search answered from snapshot 70 and the next retrieval from 67, in 4 trials of 24.

**The cause.** The room took its list as far as the index. That follows a relay's news, which raise no head, since the index is never shown. Retrievals and refreshes are held only to the head.

**The fix.** The list goes no further than the newest head that the process has seen. That is never older than a retrieval, which is all that bug 403 needs.
The TypeScript reader moves only its index by news.

**What we did not do.** Raising the head with each piece of news would write to the disk twice a second, and bind the device to heads that no pin has admitted.

**Tests.** The first of [`going-back.test.js`](../../testing/browser/going-back.test.js) failed without the fix.

**Cost.** Between refreshes the list moves with retrievals, and no longer with the news. If over 1,024 commits come between two of either, searches after the next retrieval
are refused for up to 5 s and the list's catching up.
