# Ten million documents, whole

## The questions

One machine cannot hold 40 shares of 24 GB, so these took many.

1. With the index and the long documents, are 600 reads, 60 searches and 10 writes a second carried with 6 servers paused? What do caseworkers wait, by name, from a search's result, for a long document and on a new device?
2. Where does that time go, and what is full first: workers' scans, servers' messages, or relays?
3. What does an import of 1,000 documents a second cost readers at half of that peak?
4. How fast do six wiped servers rebuild under the load, and what do 12 slow ones cost?
