# Bug 1734: the API's way to list the whole library ends at 1,000 in a large one

**Open.** A review of the API, made within the project, found it. The last page does say `cut_short`, and the API's description now says so too.

**Cause.** A large library's search is private and has 12 results a page, whose cursor lists all that were shown.

**No fix was tried.** A whole list takes the listing, as `ls` fetches it. To do that for a search without words would show servers that it has none, so it needs a route of its own.

**Test.** The case `1734-…`.
