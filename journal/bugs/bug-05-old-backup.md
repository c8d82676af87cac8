# Bug 05: `replace-root --stolen` from an old backup took the library back to a retired cell

**Fixed.** The library had moved to a new cell since the backup. The command advised bringing the old servers back, counted them as holding the documents, and endorsed their stale snapshot.
Acknowledged uploads vanished.

**Cause.** The guard counted servers that reply, even if a later roster had retired them.

**Fix.** The command looks at every later roster that any node of the backup's shows. If those have taken more than 10 servers from one of its cells, fewer than 24 of the rest
need have an acknowledged write. It then refuses, says so, and says which file to copy. A thief can retire the tenant's servers too, and the two cannot be told apart, so
`--abandon-writes` goes ahead. A cell that is put back so, beside one that stayed, speaks for the library only after the next commit. The advice to bring old servers back is gone.
`publish` and `revoke` now also look for an unknown roster at relays and librarians, which may be all that an old backup still knows.

**Tests.** `a_new_root_key_does_not_take_the_library_back_to_a_retired_cell` fails with the program from before the fix, and `the_tenant_can_go_back_to_servers_that_a_thief_retired`
shows the way out. Both are in `crates/lanternfold/tests/operators/backups.rs`. In the first case the command is refused both times, and both uploads are still there.

**Cost.** One more round of calls, and one more option after a theft of that kind.

**Servers that were declared `--gone`** and run all the same never got the roster that retired them, so with no relay or librarian of the backup's left the command still went back to them.
But they have the roster that added their successors. The command now asks the nodes of the newest roster that it is shown, too. And it refuses unless 24 servers reply in every cell of that roster and of the backup's,
since a silent cell may be the one that the library moved to. `a_new_root_key_does_not_take_the_library_back_to_a_cell_that_was_declared_gone` was the test that was expected to fail, and now also stops the replica.
`a_cell_that_is_named_only_in_a_later_roster_is_asked_whether_ours_was_retired` has the counting.

That costs up to 5 s, and with a replica down, or a thief's silent cell in the roster, the command needs `--stolen --abandon-writes`. To ask for a librarian's answer instead would not have done: it may have been lost, and come back, with the cell.

**Limit.** The trail is in those servers' roster. It is gone if they were also put back from copies that are older than their successors, or if the thief has given them a roster without those. The backup and every node that
it leads to are then exactly those of a library that never moved, so no command can tell. Such a thief could as well purge the documents.

**Tried again.** A review made within the project, apart from the code, reran the first case, and read the counting for cells that were moved twice or replaced in part. That held. By running, it found two other ways
in which an old backup gave stale documents. Both are fixed: bugs [190](bug-190-a-cell-the-backup-never-knew.md) and [191](bug-191-an-old-backup-overtakes.md).
