# Bug 1923: once a library turned large, Node's search gave a document under an earlier case's title

**Fixed.** Found by a review of the search, made within the project. A name went from Ash v. Elm to Moreau v. Tilden, and a search of the text called Moreau's document Ash v. Elm.

**Cause.** A result took its details from the caller's listing if that had the name, though a large library's search brings its own. And `keepCurrent` fetches no large library's listing, so the caller's had stood still.

**Fix.** A large library's results have only the details that came with them.

**Not changed.** `keepCurrent` still leaves such a listing alone, since every open page would otherwise go on downloading it. Its check then has the index's snapshot, and the listing its own. The package's guide now says so.

**Test.** The case `1923-…`.
