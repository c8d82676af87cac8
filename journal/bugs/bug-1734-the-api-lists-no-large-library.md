# Bug 1734: the API's way to list the whole library ended at 1,000 in a large one

**Fixed.** A review of the API, made within the project, found it. The last page did say `cut_short`.

**Cause.** A large library's search is private and has 12 results a page, whose cursor lists all that were shown.

**Fix.** A request that leaves `q` out fetches the listing, as `ls` does, and is answered as in a small library. A request with `q` stays a private search even if that is empty, so nothing that is typed decides what the servers see.
Only a first page fetches, or one that would be older than what the device has seen. Otherwise the number of pages would show the size of the chosen collection.

**Cost.** The servers see that a program lists. From then on that room holds every name and an index of them, as in a small library.

**Tests.** `a_large_library_is_sent_a_search_for_any_words_…` records what the room asks for. And the case `1734-…`. It used to ask the command for empty words, which is a private search and still ends at 1,000. It now asks the API, and follows every page.
