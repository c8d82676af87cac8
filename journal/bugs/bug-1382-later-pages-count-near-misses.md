# Bug 1382: in a large library, `found` on a later page counts earlier near misses

**Open,** and no fix has been tried. Found by a review of the search, made within the project. `found` was 24 where nothing matched. `28db192e` does the same. The case `1382-…` shows it.
