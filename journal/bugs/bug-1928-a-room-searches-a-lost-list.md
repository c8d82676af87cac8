# Bug 1928: after `accept-loss`, a running room searched the lost list of names

**Fixed.** Found by a review of the search, made within the project. A search of the text gave a lost document for a new one's word, and a search by name listed it.

**Cause.** `Client::current_listing` and the room compared snapshots by number. The lost listing had the higher one, so it was kept until the room's next refresh, and the new index's serials were joined with its rows.

**Fix.** No listing is otherwise ahead of the device's mark, or another of the same number. So such a one counts as none (`Steps::has_given_up`). A search of the text then fetches the listing, and one by name waits for the room's clock.

**Cost.** Each search reads the state folder once or twice more. The first search by name after a loss waits up to 5 s.

**Test.** The case `1928-…`, with either search first.
