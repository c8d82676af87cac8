# Bug 1183: unchanged files were stored again, which fills the archive

**Partly fixed.** Found by a review of the clients, made within the project, and by [breaking collections](../measurements/breaking-collections-and-look-ups.md#what-broke).

| When | Cause | State |
| --- | --- | --- |
| Colleagues kept replacing any other document | The ledger could not tell whose serial a name had, and noted nothing | Fixed by the commit's last serial, as in [bug 1025](bug-1025-a-repeated-import-skipped-a-replacement.md) |
| `--keep-details` or `--clear-details`, or an export's folder | Only the plain put could be left alone | Fixed: each kind has its form for one of many |
| Two devices sync a file of over 4 MiB in turn | No librarian sees its plain bytes | Fixed: the device compares |

For the last, the librarian has only the first writer's word for what the stored chunks hold. To believe that would let a stolen writer's key plant a forgery that no `sync` ever mends, and a test of the simulation forbids it.
So a device that does not know such a document, and has a file of its length, retrieves its stub. It encrypts the file under the stub's key, and compares the digest, which readers verify too.

`import` keeps no ledger, and compares each such file (`put/held.rs`, and the case `1183-import-…`). A large library has no list on the device, so there a record of over 4 MiB that gives details is still written. A PDF is written unless [its text is there as it would be made now](bug-2020-a-folder-renewed-no-text.md), since leaving it alone once kept a missing text from being supplied (`1183-import-supplies-…`).
In a large library `put` of a folder compares as `import` does (`1183-a-large-…`).

**What is left** is the file or record with details in a large library. Only the listing has the present ones for sure, and that takes gigabytes there.

**Tests.** `the_same_bytes_do_not_bring_back_a_guess_that_was_taken_off`, `busy-library-makes-sync-store-again.py` and `keep-details-rewrites-unchanged-files.py`.
Also `two_devices_that_sync_a_file_that_goes_in_chunks_leave_it_alone` and `1183-two-devices-sync-a-large-file-for-ever.py`.

**Cost.** A writer opens each of its commits' names once, and makes one retrieval for each such file that is new to it. `import` makes one for every such file, and so does `put` in a large library, where an unchanged PDF takes two.
