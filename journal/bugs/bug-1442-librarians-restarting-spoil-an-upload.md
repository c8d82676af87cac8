# Bug 1442: librarians that restarted in turn spoiled a long upload

**Fixed.** Found by a review under load, made within the project. Two of three were always up, and `put` said that none could be reached.

**Cause.** The first two chunks got one try for each librarian, and later ones 12 s from their first failure, however far apart the failures were.

**Fix.** Before a chunk is given up for silence, all librarians are asked at once whether they are ready, as for a write. Each can save a chunk once.

**What failed.** Giving the first chunks the 12 s of later ones. Three restarts can take longer.

**Test.** The case 1442. **Cost.** If all are silent, the refusal comes half a second later.
