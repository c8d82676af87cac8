# Bug 362: writes were refused while a new cell fetched the catalog over a slow line

**Fixed.** This was the older entry [A26](bug-360-older-entries.md).

**Cause.** Every commit after `publish` waited until 34 servers of the new cell had applied it, for 3.5 s. Nobody lets them in before `publish`, so only then can they fetch the checkpoint's list of stripes and the manifests since.

**How much.** In the simulation, at 400,000 names, a new server first fetches 1.1 MB of the checkpoint's 5.2 MB, and no write failed. With each part 3 s late, all four writes of the first 2 s failed, one with an unknown outcome.

**Fix.** A commit still waits until 34 servers of the new cell have its pieces, manifest and head on disk, which is what promise 4 needs. But a server that has never had a catalog, and gets none within a second,
no longer holds back its reply until it has applied the commit. It does so only if its slice has an earlier replica. The commit waits for that one too, which checks that it is in the library's history.
Until such a server has applied all that it has settled, it does not tell the tenant what it holds, so that no revocation goes by too old a snapshot.

**Not taken.** A librarian could go on under the old roster until the cell has caught up. That changes which cells a commit waits for, and a librarian that has restarted no longer has that roster.

**Tests,** in `replicas.rs`. `writes_go_on_while_a_new_cell_fetches_the_catalog_over_a_slow_line` is the first case, which failed without the fix.
`what_a_new_cell_acknowledges_before_it_has_the_catalog_is_on_its_disks` counts the files, and then loses the first cell.

**Cost.** While the new cell has no catalog, publishing and settling each take a second longer.

**Tried again.** Another tester, in a review made within the project, apart from the code, tried to break this on real processes. With a slow new cell 27 of 27 puts succeeded, where none of 6 had.
