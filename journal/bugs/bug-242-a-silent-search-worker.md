# Bug 242: the page waited for ever for a search worker that neither answered nor failed

**Fixed.** This was the rest of [bug 33](bug-33-the-page-waits-for-a-file.md), which started only the reader's two workers anew.

**How it showed.** By reading. The page would have stayed at "Fetching the catalog" and never loaded the viewer, as it once did in Firefox. Whether that was the cause is not known.

**The fix.** That worker too must answer within 15 s, or the page says so and starts it again.

**Tests.** The last of [`loading.test.js`](../../testing/browser/loading.test.js), seen to fail without the fix. No test has the reader's workers fall silent.

**Cost.** One message to the worker and back, before the first search.

**Tried again.** A review made within the project, apart from the code, read what the page does when that worker fails before it answers, or answers late. That held.
