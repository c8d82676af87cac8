# Bug 107: 25 of 100,000 seeds still failed

**Fixed,** as far as the causes lay in the product and could be found. [Bug 57](bug-57-seeds-that-fail-by-chance.md) has each cause, its fix and its story, and the two seeds that are left.
