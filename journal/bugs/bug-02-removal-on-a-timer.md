# Bug 02: servers removed the last sound version of a stripe on a timer

**Fixed.** Eight seconds after a server had applied a manifest it removed what that displaced, whether or not the successor existed anywhere. A stolen librarian's commit of a stripe that
was never sent, or two heads that each reached half of the servers, so erased documents that nobody had touched.

**Fix.** Such a piece or volume now becomes a *leftover* (`leftovers.rs`). It leaves memory, and stays on disk until 34 servers of a cell of every slice say, of the very snapshot that this server
has applied, that they hold all that was written since the leftover was. With 4 liars that is 30, of the 24 that it takes. Nothing is stored for this: after a start, whatever is unused waits for fresh evidence.

**What failed.** The first sketch asked whether the snapshot was *wholly* there. After the loss of one old volume nobody is whole while writes go on, so disks would have grown for ever.
Now a loss holds up only what is no newer than it, and what a start finds unused.

**Tests.** `what_a_lost_commit_displaces_stays_even_through_a_restart` and `a_stolen_librarians_commit_of_a_stripe_that_exists_nowhere_erases_nothing` were seen to fail without the fix.
The first case of an even fork rested on a race that it no longer wins, so `an_even_fork_destroys_no_document` hands each half its head. It fails with the evidence switched off.
`disks_do_not_grow_for_ever_after_a_volume_was_lost` guards the bound. The first case of the thief also asks that retrievals go on after the revocation. They do not by this fix: that stripe is then a lost one (bug 3).

**Cost.** Pieces go 1 to 2 s later. While any wait, each server makes 40 small calls a second for each slice. While fewer than 34 are whole, a disk may hold the shard and the archive twice, and a server that
starts then reads the leftover pieces into memory for a moment. Servers that lie can hold up removal only if they and those that are down are more than 6.

**Tried again.** A review made within the project, apart from the code, read the evidence for removal against restarts, jumps to a checkpoint, lost volumes, liars and slices, and found no piece that goes too soon.
What is kept could still be lost by [giving up late](bug-200-giving-up-late-destroyed-sound-stripes.md). While a volume was lost, each start added what it found unused to what waits. Both are fixed.
