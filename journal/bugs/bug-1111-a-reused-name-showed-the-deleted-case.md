# Bug 1111: a reused name showed the deleted case's title and citation

**Fixed.** A review of large libraries, made within the project, found it. After `rm` and `put`, the old citation found the name, confirmed and with the old title, until the next update.

A move was flagged only if an old row had other details, and a deletion leaves no row. Now every move that gives a name another serial is flagged, that of a new name too, so the result is marked `outdated` and has no details.
Flagging only the names that were deleted lately would take a list of them in the catalog, which is a stored format.

The cost is 12 bytes in the directory for each document that is put once the library is large, so up to twice its size. A replacement that an earlier program made, and no indexer has seen, has no flag.

The test is in `crates/lanternfold/tests/commands/whole_answers.rs`.
