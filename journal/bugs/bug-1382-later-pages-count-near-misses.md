# Bug 1382: in a large library, `found` on a later page counted earlier near misses

**Fixed.** A review of the search, made within the project, found it. `found` was 24 where nothing matched. `28db192e` does the same.

The cursor said how many results had come before, and all were taken for matches. It now also says how many were, in a few more bytes. The case `1382-…` shows it.
