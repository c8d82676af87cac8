# Bug 744: a frozen tab that holds the store stops the other tabs

**Fixed.** Each call to the page's store is one request, committed at once, so no transaction waits for a worker. Its test in `storage.test.js` is an ordinary one now.

Found by a tester on real processes, in a review made within the project, apart from the code.

**How it shows.** Two tabs of the hosted page are open, and one is frozen while its worker has an IndexedDB transaction open. In the other, every read is refused after 4.7 s with word of busy servers, and so is an upload.
A deletion is made, but waits without limit to be acknowledged. That lasted from one minute until the tab was thawed. No answer is wrong, and nothing is lost.

Beside three writers it took about 250 freezes, in each of three runs. They were made through Chromium's debugger. Whether a browser would by itself freeze a tab at that moment was not checked.

**Cause.** `IndexedDbStore.raise` reads and then writes in one transaction, which cannot end until its worker runs again. Every pin and every acknowledgement waits for such a one. `put` does not commit at once either.

**No fix has been tried.** One would write each version under a key of its own, commit at once, and then read the highest, as `FolderStore` does. That changes how heads are stored, also beside open tabs of an earlier page.
A limit on a write's wait alone would acknowledge it before the device is held to its head.

**Test.** "known bug 744" in [`storage.test.js`](../../testing/browser/storage.test.js) is expected to fail. It runs in Chromium only.
