# Bug 1302: an open client's search by name missed documents, and could abort

**Fixed.** Found by a review of the clients, made within the project. With a collection chosen, over 10,000 names changed, one of them both there and in everybody's. Later names were not found, and a search for a deleted one ended the reading room.

**Cause.** `NameSearch::updated` took 10,001 changes into a set, and rebuilt if that had over 10,000. The name that came twice made the cut list look whole.

**Fix.** It counts names, and not changes. Every interface shares that function. It costs nothing.

**Tests.** `an_update_misses_none_of_many_changes_…` in `crates/client/src/search/tests.rs`, and the case `1302-…`.
