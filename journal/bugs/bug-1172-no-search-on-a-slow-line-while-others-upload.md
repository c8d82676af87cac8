# Bug 1172: on a slow line, searches failed while others uploaded

**Fixed.** A review of large libraries, made within the project, found it. On a line of 2 Mbit/s, 4 of 4 searches were told that the index had just been replaced.

**Cause.** A large library's index is switched every 3 s, and only the one before was kept. A search on that line takes 11 s.

**Fix.** A following indexer goes on listing each replaced part for 30 s, as far as the 8 generations allow. It no longer lists twice the parts that stay, so there is room for 3 to 7. A round fits any index that lists its last part.

**Cost.** Servers hold and scan those parts for that long, and a deleted document's words stay as much longer. `index` and `purge` keep none. A search that needs over 15 s for its lists can still fail during steady uploads.
Switching more seldom would mend that, at the price of every new document being found later.

**Test.** The case `1172-…`.
