# Bug 1009: `put` and `restore` acknowledged what was on only 23 servers

**Fixed.** Found by a review of the storage, made within the project, on real processes. After 17 disks had lost a stripe or a wide row, its owner uploaded the files again.
`put` said that they were stored, or unchanged, and stored nothing. `give-up` then deleted them. `restore` of a lost long version displaced a sound document, and stopped other long reads.

**Cause.** Three short cuts took the catalog's word that a document is stored: the librarian left a put of the same bytes alone, it kept the row that already had a long document,
and the device's ledger sent nothing. The catalog says only that 34 servers held it once.

**Fix.** Before a commit relies on stored pieces, the librarian asks the servers for them (`commit/reuse.rs`). What fewer than 34 hold is coded anew: from the upload, from the librarian's memory,
or from any 24 pieces. A row that can be had in none of these ways is refused for that write alone. A device asks the same question through a librarian, with `GetUnheld`, before it calls a file unchanged.

**Tests.** `testing/simulation/src/reuse.rs`, with one librarian and with three.

**Cost.** One more round to the servers in a commit that reuses something, and in a `sync` that finds unchanged files. That `sync` now needs a librarian and 34 servers.

**Limits.** A server reads the first 64 long pieces that it is asked about, and for the rest goes by its last look. A lost row that several documents share cannot be rebuilt from one of them,
so those uploads are refused until `give-up`. The librarian that countersigns does not ask the servers again.

**Rejected.** Mending a scarce row as an upload's chunks are mended. Servers keep such pieces on a lease, which a purge of the document would not end.
