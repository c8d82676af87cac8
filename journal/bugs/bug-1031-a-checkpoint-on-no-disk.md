# Bug 1031: no server started if all had lost the newest checkpoint

**Partly fixed.** A librarian makes it again, as long as some server has the checkpoint before. None has after a purge, or in a library that is still at its first.
The names are then on no disk, and only a backup helps.

**Who found it.** A review of the known issues, made within the project. It is [bug 831](bug-831-a-checkpoint-on-no-disk.md).

**How it showed.** Every piece was intact, but no server became ready and `export` failed.

**The cause.** Runs are sealed, so servers can no longer build a checkpoint from the one before.

**The fix.** A server that finds a blob of its newest checkpoint at no peer sends a librarian `Remake`. That merges the runs again, trying the generations of the manifests around the checkpoint
until the hash is the one that the manifest names. The server checks each blob as it would a peer's.

**The tests.** `servers_that_start_at_a_head_whose_checkpoint_is_on_no_disk_get_it`, which was `known_bug_831` and now starts its librarian first, and
`a_checkpoint_that_is_damaged_everywhere_is_made_again_though_the_keys_have_changed_since`. `1031-checkpoint-is-lost-after-a-purge.py` shows what is left, and is expected to fail.

**The cost.** One request. The librarian holds the checkpoint in memory for up to ten minutes.

**Why the rest cannot be fixed.** The checkpoint has the hash of every earlier manifest, the ids of recent writes and each name's serial, and the newest manifest names it by its hash.
No piece has any of those. They follow only from the checkpoint and the manifests before, which have the purged title, and which a purge must therefore remove.
So two libraries that differ in one such id have the same files left but for that hash, and to tell which is to invert it. Anything kept to avoid this is one more copy of the checkpoint, and all 40 disks had one.
That rules out going on with the same history. The documents' sealed bytes are still in their stripes, and the log has the names of those that were written since the founding, so a tool could search for them to fill a new library. None has been built.
