# Bug 1054: the next `sync`, `import` or `put` of a folder undid a sealing order

**Fixed.** Found by a review of a tenant's work, made within the project. The file was still on the office's drive, and the next `sync` printed `added`.

**Cause.** A purge left nothing that a later write was checked against.

**Fix.** A purge leaves two marks in the archive: a keyed hash of the name, and one of its last bytes. A put says whether it is one of many, and the librarian refuses such a put if it would bring new bytes to a marked name, or marked bytes to any.
The commands name it and go on. It is no failure, or a nightly `sync` would never delete again. A put of one file is the deliberate act.
The marks outlast that, since what is stored deliberately is often a redacted copy, which the folder's file must not replace.

| Where to keep the marks | |
| --- | --- |
| On the admin's device | Other devices sync too |
| Nowhere: read the log, which has the names | Each librarian would read all of it after every start, and one lost volume would stop every folder |
| A new field of the archive | It changes the stored format |
| **The list of versions that each volume of the log has, and that was always empty** | Nodes already carry it along. A log from an export or an earlier release is read once for its names |

A later review replaced a document with a slip, purged it and renamed its folder. Only the slip was marked, so the original came back. A purge now also marks the name's 32 newest kept versions, which it erases anyway.
The price is that an innocent earlier version, such as a blank form, is left out of folders too, with a word.

**Tests.** `a_purge_keeps_out_the_bytes_that_a_slip_had_replaced`, `a_purged_document_comes_back_only_by_itself_even_in_a_library_that_was_founded_from_an_export`, that of `archiving/purges.rs`, and `sync-undoes-a-purge.py`.

**Cost.** 34 bytes of the catalog for each purge, and one more hash of each document of a folder. Whoever has the staff's key can test a guess at a purged document's whole bytes.
Each run sends the file again before it is refused. One of over 4 MiB then lies on the servers for the ten minutes that any abandoned upload does, under a key that they never get.

**What is left.** Of the earlier release's purges only the names are known. Exports [carry the bytes' marks](bug-2255-an-export-forgot-purged-bytes.md) since.
