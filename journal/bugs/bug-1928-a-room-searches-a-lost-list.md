# Bug 1928: after `accept-loss`, a running room searches the lost list of names

**Open.** Found by a review of the search, made within the project. A search of the text gave a lost document for a new one's word, and a search by name listed it.

**Cause,** by reading. `Client::current_listing` and the room's `has_reached` compare snapshots by number. The lost listing has the higher one, so it is kept until the room's next refresh, and the new index's serials are joined with its rows.

**No fix was tried.** A listing should count as behind whenever the device's history has changed since it was fetched.

**Test.** The case `1928-…`.
