# Bug 1921: in a large library, Node's filter saw only the best 12, and did not say so

**Fixed.** Found by a review of the search, made within the project. Of 60 rulings with a word, 5 were Ohio's. A filter for those gave a `total` of 60, no documents, and no `cutShort`.

**Cause.** A large library's search brings one page, and the filter ran after that was chosen.

**Fix.** `total` counts those that pass, and the answer is `cutShort` if there were results that the filter did not see. To search on until enough had passed would show servers how the filter judged.
A `court` or a `year` for `fetchText` filters them all.

**Test.** The case `1921-…`.
