# Bug 1541: `index --rebuild` failed beside a following indexer

**Fixed.** It was among the known issues. In a large library that took writes, the command said that the index had been replaced.

**Cause.** Once overtaken, the follower made a whole index from its cache, and so always finished first. That index was not what `--rebuild` asks for.

**Fix.** The command now overtakes with an order to rebuild: a last generation with no blocks and the nonce 0. An indexer that sees one empties its cache, so whoever wins has read every document again.
Having the follower wait was rejected, since a command that is killed would then stop all indexing.

**Cost.** New documents wait for that reading, and no longer for a build alone.

**Test.** `a_follower_that_wins_the_race_against_a_rebuilding_…`.
