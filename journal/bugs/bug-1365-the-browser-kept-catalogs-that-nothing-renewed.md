# Bug 1365: the browser kept catalogs that nothing renewed

**Partly fixed.** Found by a test of the clients, made within the project.

**Under `lanternfold open`,** each start has a new origin, and the page stored the whole sealed catalog there. No later start could read or remove it, so each copy kept the titles of its day.
The page now keeps it in memory, and its marks with the command as before. The cost is that a reload fetches the catalog again. The first test of `testing/browser/filing.test.js` shows it.

**Still open:** from 5,000 documents on, a hosted page keeps its search index unsealed, and writes it again only after 10,000 changes or a new version. So a purged title stays in it.
Writing it at each update would not do, since an updated index only hides outdated documents. It has to be built anew whenever the catalog is downloaded whole, and removed once the library is large. That has not been tried.
