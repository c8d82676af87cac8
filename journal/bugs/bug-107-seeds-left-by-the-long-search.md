# Bug 107: 25 of 100,000 seeds still failed

**Fixed,** as far as the causes lay in the product and could be found. [Bug 57](bug-57-seeds-that-fail-by-chance.md) has each cause, its fix and its story, and the two seeds that are left.

**Tried again.** A review made within the project, apart from the code, read the changes with [bug 57](bug-57-seeds-that-fail-by-chance.md). It did not repeat the search.
