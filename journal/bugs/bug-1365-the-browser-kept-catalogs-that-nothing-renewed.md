# Bug 1365: the browser kept catalogs that nothing renewed

**Fixed.** Found by a test of the clients, made within the project.

**Under `lanternfold open`,** each start has a new origin, and the page stored the whole sealed catalog there. No later start could read or remove it, so each copy kept the titles of its day.
The page now keeps it in memory, and its marks with the command as before. The cost is that a reload fetches the catalog again. The first test of `testing/browser/filing.test.js` shows it.

**From 5,000 documents on,** a hosted page keeps its search index unsealed, and a purged title stayed in it. Writing it at each update would not do, since an updated index only hides outdated documents.
Each update of the listing now says which purge the device has last heard of. An index from before that is removed and made anew, which takes some seconds. It is also removed once the library is large.
`1365-page-keeps-a-purged-title-in-the-clear.py` shows it.
