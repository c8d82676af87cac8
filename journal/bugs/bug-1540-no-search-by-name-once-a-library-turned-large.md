# Bug 1540: for up to a minute after a library turned large, its indexer did nothing

**Fixed.** A review made within the project noted it. Meanwhile the page could not search by name, and the command fetched the whole list.

**Cause.** In a small library the indexer rests for a minute after each switch, and only an index with records has names.

**Fix.** While it rests it looks every 3 s whether the library has turned large, which costs a pin each time. Making that index still takes as long as it did.

**Test.** The case `1540-…`.
