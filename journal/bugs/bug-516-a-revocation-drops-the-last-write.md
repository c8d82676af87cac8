# Bug 516: revoking a librarian drops the last acknowledged write, if the cell started under a head that it cannot follow

**Fixed.** It lost a write that all 40 disks held, and `tenant revoke` exited with 0.

**How it showed.** Found by a tester of the fixes, in a review made within the project, apart from the code, on real processes at `f3cfd38`.

- One cell starts from disks at snapshot 3, while its librarian shows a head 5 whose manifests nobody has. `tenant revoke` of that librarian endorses snapshot 2. It failed 2 of 2, and not with the librarian stopped.
  The tester put the disks back to get there. By reading, a thief of a librarian's key needs only a power cut.
- After `publish --gone --accept-losses` for a cell of old copies, with the librarian still running, all 40 are `blocked`, and `give-up` and `export` refuse. Revoking the librarian ends that, with the same loss. It failed 3 of 3, and at `4ba646c` too.

**Cause.** A head's file names as `last_applied` the snapshot before it, and `Inventory::held` makes up for that only while the head's manifest is at hand. The unreachable head replaces it before anything is applied.

**Fix.** `Server::write_head` in `catch_up.rs` already stored what `held` gives. It now also keeps that in memory. With that, both of the tester's cases endorsed snapshot 3.
Such a cell is still `blocked` until the librarian is revoked, which is right: it has been shown that acknowledged writes are missing.

**What the fix broke at first.** A new server that had all the manifests, and no catalog yet, no longer counted as new, so writes waited for it. Two tests in `replicas.rs` showed that. Being new is now noted apart.

**Test.** `revocation::a_revocation_keeps_the_last_write_of_servers_that_started_under_a_head_which_they_cannot_follow`, in the simulation, fails without the fix.

**Cost.** None.
