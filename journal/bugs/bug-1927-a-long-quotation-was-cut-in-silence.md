# Bug 1927: a search dropped all after its 1,000th character in silence

**Fixed.** Found by a review of the search, made within the project. A block quotation of 1,200 characters with a false last sentence was a plain match.

**Cause.** The text was cut to bound the work, even within a word, and nothing told of it.

**Fix.** It is cut between words, and `left_out` says where. A phrase that was cut gives only near misses. The page's field takes a little more than a search does, so that it too is told.

**Cost.** A true quotation of that length is a near miss too.

**Test.** The case `1927-…`.
