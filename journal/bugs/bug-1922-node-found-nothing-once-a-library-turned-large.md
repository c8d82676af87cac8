# Bug 1922: once a library turned large, Node's search of the text found nothing, and called that whole

**Fixed.** Found by a review of the search, made within the project. It lasted until the indexer had made the large library's index.

**Cause.** The earlier index names documents by their serials, and the program had passed `Listing.empty`, as it may in a large library. Every result was dropped for not being listed. Any old listing dropped some in the same way.

**Fix.** The answer is `cutShort` if the listing is older than `indexed`. With a listing from `updateListing`, the documents are found.

**Test.** The case `1922-…`.
